# A workspace generator fails just below the longest path

**Open.** Found by a tester of the limits.

**How it shows.** A path of 3,060 bytes is refused, where a plain generator bears 3,072. `TestAWorkspaceGeneratorBearsTheLongestPath` shows it.

**Cause.** Probably the prefix under which its sealer gets the files.

**To try.** Allow for that prefix. No fix was tried.
