# Open: rot in files that are not inputs

Inputs are [verified](verifying-inputs.md) after each run. A file that the step wrote itself has no checksum until the step ends, and the system directories are hashed only when they are seen to change. Rot in either can reach a result.

The system's files could be verified as inputs are, at the price of reading the compiler again after each step. For a step's own files the only cure that I know is a file system with checksums, such as Btrfs. Audits find both afterwards.

`TestRotInAFileThatTheStepWroteSpoilsTheRun` shows the first.
