# A translation offered the wrong file

**How it showed.** `tools-dump` gave `tools/dump`. A program was offered before it was signed, and a byproduct was looked for in a step that did not write it. Bytes of a command that are not UTF-8 were changed. A header that CMake had just written was called left from a build.

**Cause.** Each file came from the step that declares it, under a name that another could overwrite. JSON replaced the bytes. Any declared output that existed counted as a leftover.

**Fix.** Every file comes from the last step, which has the tree that all edges leave. A name that two things in the manifest share is a step that fails and names both, so the other outputs still work.
Text that is not UTF-8 is refused. An output is a leftover only if ninja's log has it. Depfiles that ninja would remove are removed.

**Test.** `TestTranslationLeavesNinjasFiles`.

**Cost.** Selecting one file builds all the targets that were translated, and one builder fetches all their outputs. Not measured.
