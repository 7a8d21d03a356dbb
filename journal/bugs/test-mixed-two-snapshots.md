# `quarry test` passed on a mix of two branches

**Found by.** A tester of daily work.

**How it showed.** Each of two branches had a test that failed. The user switched from one to the other while a code generator ran, and the command exited with 0. If a source was added meanwhile, it failed with `no_such_output`.

**Cause.** The command goes in [rounds](../daily-tests.md), and each round sealed the disk again. So the list of tests came from one branch, and their files from the other. The loop of `compdb` did the same. The wrong guess was that nobody edits while a command runs.

**Fix.** The first sealing notes what each local path led to, git's answers included. Later rounds are sealed against that note, and cannot reach the disk. If the cache has lost a file that has since changed, the command fails and names it. `quarry run` has only one build.

**Tests.** `TestAllBuildsOfQuarryTestHaveTheSourcesOfTheFirst` and `TestAllBuildsOfCompdbHaveTheSourcesOfTheFirst`.

**Cost.** None. A command now scans the checkout and asks git once, where it did so three times or more. A plain `quarry build` keeps no note.
