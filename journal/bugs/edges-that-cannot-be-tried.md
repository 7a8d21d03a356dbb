# An edge that cannot be tried can miss an edit

Open, and no design can mend it.

**How it shows.** A script reads a source that it does not declare, after it has used the network or asked the user. That source is edited. `quarry ninja` keeps the old output and exits with 0, as ninja does. It lists the edge as `unverified`, so `--strict` fails. On a machine without user namespaces, this holds for every script.

**Why it has no fix.** Only a run shows what a script reads. A try ends at the first thing that could reach outside its view, so it never comes to that file. To run the script on the disk when ninja would not could destroy a user's file, or repeat an upload. To watch its due runs would change what they do: a watched program cannot gain rights, and signals can cut its calls short. To fail every such build would refuse each project that downloads something. So the build says that it cannot vouch for the edge.

**Test.** `TestScripts/rules/edit_behind_an_obstacle`, which is expected to fail.
