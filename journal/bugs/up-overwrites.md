# `quarry up` overwrote a user's key

**How it showed.** `quarry up --dir .` replaced the `client.json` that `quarry join` had written for another cluster, and a project's own `nodes.json`.

**Cause.** Every start writes its files anew, and none asked whose they were.

**Fix.** `local.json`, which is written first, marks a local cluster's directory. Without it, `up` refuses a directory that has any file that it would write. With it, `up` still refuses to replace a `client.json` of another authority.

**Test.** `TestUpOverwritesNoFileOfTheUsers`.

**Cost.** None.
