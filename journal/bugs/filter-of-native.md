# A script that only filtered out `-march=native` was refused

**Found by.** A tester of the fix for [that flag behind a script](native-behind-a-script.md).

**How it showed.** A custom command ran `grep -v -e -march=native`. No compiler got the flag, yet the step failed and said to turn it off.

**Cause.** The arguments of every program were judged.

**Fix.** The tracer notes each argument with its program's name. Those of shells, `env`, `cmake` and common tools for text are left out. A compiler that one of them starts is still seen. We list those and not the compilers, since a name that is missing then gives a refusal, and not a wrong program.

**Test.** Two new cases of `TestTranslationRefusesTheBuildersProcessorBehindAScript`.

**Cost.** None was measured. Any other program, such as a script that is started by its own name, is still refused if it gets the flag as an argument of its own.
