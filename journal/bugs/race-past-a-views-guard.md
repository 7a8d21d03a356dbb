# A command could race past a view's guard

**Found by** an audit. A command that changed a path during its own call read a FIFO outside the view's overlays, and so took its bytes. The command is the user's own, and gains no right that it lacks under ninja.

**Cause.** The guard looks at the path, and then the kernel does. Landlock has one right for reading files and FIFOs, and no mount option shuts out FIFOs.

**Fix.** In an overlay a FIFO is the view's own, and a socket leads nowhere. So `/usr`, `/etc` and the like get read-only overlays, and Landlock lets a command read only in overlays. One that has met a file elsewhere is tried again with that tree too. The keeper is also no longer dumpable.

| other way | why not |
| --- | --- |
| Cover every mount at once | A dead NFS server would hang every view. |
| The tracer opens each file, and hands it over | It would have to imitate credentials, `/proc/self` and opens that block. |

**Cost.** A few more mounts for each view, cold look-ups in them, and one more try for each further tree that a build reads. An edge that reads from a file system which takes no overlay is listed, unless that is FAT.

**Sockets.** Before Landlock's version 9, such a command could still reach a socket in a tree that has no overlay. To take every path that the guard reads for an obstacle is not enough: the command can also change the address's family, or the pointer to it, so that the guard sees no path. It would also list every program that looks up a user, since glibc then tries `nscd`'s socket.

So on those kernels the guard goes by registers, which cannot change. No `connect` reaches the kernel. The guard answers one to an absent path itself, and any other is an obstacle. So is the making of a local socket for datagrams, the only kind that can send to a path without connecting. The price is that a command which talks to a socket of its own is listed there. A root that holds only the overlays would spare it, but the keeper could then no longer see which further trees a command needs.

**Tests.** `TestAFIFOIsOutOfReachOfAPathThatChanges` and `TestASocketIsOutOfReachOfAPathThatChangesOnAnOlderKernel`.
