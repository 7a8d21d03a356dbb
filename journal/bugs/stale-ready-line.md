# A script that restarted `quarry up` hung, or lost its directory

**How it showed.** A shell script tried three `credential_process` settings in turn. It started `quarry up >up.log &`, waited for `ready` in that file, and sent SIGTERM. Once the first setting was accepted, 3 of 8 runs hung or failed for files that had gone.

**Found by.** The author of the [bucket's proof](../bucket-proof.md). A second reader confirmed it with `bash -x`.

**Cause.** It is the script's. The forked shell expands the command's arguments, which hold a `$(cat port)`, before it truncates `up.log`. Meanwhile the parent finds the last run's `ready`, and signals a child that is still bash, with the script's traps.
That child then either runs the script's clean-up, or drops the signal and becomes a `quarry up` for which the parent waits for ever. In the runs that passed, the second setting could be killed untried.
The race was hidden while the first setting was refused, since the file then held no `ready`.

**Why Quarry cannot help.** It is not running yet. It could only refuse a sound setting, or take back a line that it has printed. SIGTERM to `quarry up` at 12 moments from 2 to 300 ms after its start ended it each time.

**Fix.** Remove the log before the start. With that line added, 8 of 8 runs passed.

**Tests.** `TestACredentialProcessIsRunAsItIsWritten` covers the settings.
