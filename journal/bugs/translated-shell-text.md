# Outside a step, the translation refused sound calls, and missed variables and scripts

**How it showed.** `quarry ninja --recipe` refused `gen.py --cc gcc $(cat V)` and `CPATH=inc:$CPATH cc`, which the fifth version took. It accepted `F=-I../sdk; cc $F`, and a shell script with `cc -I../sdk`, although steps lack that directory and take another header.

**Found by.** Testers of the earlier fixes.

**Cause.** Any word that was named like a compiler made a call a compiler's. Variables and scripts were not read.

**Fix.** A compiler is the call's program, or follows a launcher. After an unknown one, it takes a flag such as `-c` to count. Variables that the command sets, or that steps get, are put in before the flags are read.
The project's shell scripts that a command runs are read too. Only a directory that a compiler's call spells out counts there, since wrappers compute flags all the time.

**A regression of that fix,** which a tester of the client found: a `cd` in a subshell held for all later lines. That refused sound scripts, and could hide a real search.
The directory now returns where the parenthesis closes. A here-document counts as a script of its own, since something may run it, and not at all if `cat` only prints it.
`TestTranslationOutsideAStepLeavesSubshellsAndHereDocuments` shows both.

**Considered, and not built.** Failing a step that looks at a path which existed beyond the project. The step would need a list of all such paths on the user's machine, which would tie the recipe to that machine.
A list of only the top directories would fail sound steps, since Clang looks into `/opt` for toolchains. [What is left](translation-gaps.md) thus stays.

**Tests.** `TestTranslationOutsideAStepFollowsTheShell`, `TestTranslationOutsideAStepMindsAScriptsSearch` and `TestTranslationOutsideAStepMindsAVariablesSearch`.

**Cost.** `files=$(ls *.c); cc $files` is now refused outside a step, as `cc $(ls *.c)` was. So is a script that searches an existing directory beyond the project on a branch that it does not take, or in a here-document that it writes to a file or pipe. Translating 3,000 compiles outside a step took 6.6 s against 5.1 s, in one noisy measurement of the translation's fixes together.
