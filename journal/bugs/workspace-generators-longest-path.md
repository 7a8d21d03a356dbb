# A workspace generator failed just below the longest path

**Found by** a tester of the limits.

**How it showed.** A path of 3,060 bytes was refused, where a plain generator bears 3,072.

**Cause.** Its sealer gets the files below a directory of its own, whose name counted.

**Fix.** Only paths in that directory may be longer, by its name. `TestAWorkspaceGeneratorBearsTheLongestPath` and `TestOnlyASealersPathsMayBeLonger` show it. The message for a tree had listed three limits, and at times not the one that was met. It now names that one.

**Cost.** None.
