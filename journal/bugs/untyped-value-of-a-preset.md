# A preset's old value passed for a `-D`

**Found by.** A tester of daily work with CMake.

**How it showed.** Quarry had seen `--preset`. The preset then changed a variable that the project does not declare, and the build kept the old value with exit 0.

**Cause.** Each entry with no type was taken for a `-D` of the user's, at every check. That overruled the recorded preset.

**Fix.** If a command was seen, no such entry is taken unasked. Otherwise it must be new, and no preset or script of the replay may make one too. The refusal advises `--fresh` where a preset or `-C` is recorded, since `-U` leaves the project's default and not the preset's value.

**Cost.** One more configuration when an unseen command has given an undeclared variable. A preset that Quarry has not seen is still a list of the user's options, as under ninja.

**Tests.** `cmake/preset_with_an_undeclared_variable`.
