# Ctrl-C skipped a script's cleanup

**Found by** a tester of daily work with CMake and Meson. A Python script changed a source and restored it in `finally`. After Ctrl-C under ninja the file came back. Under Quarry it was lost.

**Cause.** Commands got SIGTERM whatever signal had come, and SIGKILL two seconds later. An error of the cluster ended the same context, and so stopped them too.

**Fix.** A command gets the signal that came, and Quarry waits for it, through further Ctrl-Cs too. One in the console pool gets none from Quarry, as under ninja: the terminal has sent it one, and a second would cut its cleanup short. Only the user's interrupt reaches a command on the disk.

**Cost.** A command that ignores the signal holds up the end, as under ninja. What outlives its shell gets five more seconds, and is not killed.

**Tests.** `rules/interrupt_reaches_a_script` and `rules/error_lets_a_script_end`.
