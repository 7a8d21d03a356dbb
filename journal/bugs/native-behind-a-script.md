# `-march=native` behind a script was not refused

**Found by.** The authors, who listed it as a limit. An audit of the known bugs showed it with a nested makefile.

**How it showed.** A custom command ran a makefile whose flags had `-march=native`. The program was built for one builder's processor, and recorded for everybody.

**Cause.** Only an edge's own command was searched. The compiler asks the processor by an instruction, so we took the rest for invisible. But the tracer holds every `exec`.

**Fix.** The step of a custom edge asks the tracer to note the arguments that may be such a flag, and those that name response files. After a run that has succeeded, it judges them by the same pattern. Only an argument of its own counts, so a flag in a script's text or a variable's value that no program gets is allowed.

**Test.** `TestTranslationRefusesTheBuildersProcessorBehindAScript`.

**Cost.** The tracer makes two reads for each argument of each program in a custom edge. Other steps pay nothing. That was not timed. A [nested configuration that only tries the flag](nested-probe-of-native.md) is refused too, and so at first was [a filter](filter-of-native.md).

**A response file that the edge removed** was at first missed, since it was read only after the run. The tracer now also reads it while it holds the `exec`, with those that it names: up to 64 files of 4 MiB for an argument. That costs two opens and a read for each, and was not timed. The same test has three rows for it.

**Not seen.** What runs in the generator, where many projects try the flag and then leave it off. And anything in a step that is not traced, or on a builder of 0.10.
