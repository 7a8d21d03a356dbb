# The system image missed what steps saw

**How it showed.** Each of these gave a hit on a file's old text.

| change | cause | fix |
| --- | --- | --- |
| A new mount in `/usr`, also after restarting two builders in turn | inotify says nothing of mounts, and each builder took the old digest from the other. | The mounts above and below the system paths are part of a snapshot, of the name under which it is shared, and of what makes the sandbox start again. |
| A mount that came, restarted the sandbox, and went again within half a second | The mounts at the step's end were those at its start. | Each change that the process has seen counts. |
| A new `/etc/java-99` | The sandbox found the system paths again when it restarted, and the watcher did not. | A process finds them once. |
| A volume swapped for one with the same inodes and times | Hashes were remembered by those alone. | They are remembered for one boot, and off the memo's own volume for one mount. |
| A file in a directory of mode 711, under a builder that is not root | The directory counted as unreadable, but steps could use it. | The sandbox [covers the directory](unlistable-directory.md). |
| A write through a hard link outside `/usr` | That tells only the other name's directory. | A file with several names gets a watch of its own. |
| A format registered with `binfmt_misc` | The kernel ran an interpreter that was in no identity and no observation. | Steps get an empty `binfmt_misc`. Before Linux 6.7, and for edges on the user's machine, the tracer is unsure of any program that is neither a script nor native ELF. |

A program that the builder may run and not read counts by its size and time.

Keying every hash by its mount would have made each new container read all of `/usr` again. The memo cannot outlast its own volume, so files there need no such key.

**Tests.** `blind_test.go` in `sandbox/image`, `TestAStepSeesTheMountsThatTheImageHashes` and `TestTheMachinesFormatsDoNotReachAStep`.

**Cost.** The first scan after a boot reads every file. Before Linux 6.8 every scan does, on volumes other than the cache directory's. Each step costs a few more calls of `poll`. A step that relied on `binfmt_misc` must name its emulator. Not measured.

Files that no watch covered have [an entry of their own](unwatched-system-files.md).
