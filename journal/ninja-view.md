# A view that can change nothing outside itself

**Problem.** To learn whether an edge is out of date, `quarry ninja` has to run it when ninja would not, and without its old files. It did that on the user's disk, and undid the run if it had to.
Three open bugs lost an edit that way, and one flashed a board twice. An undo cannot tell the command's write from the user's, and cannot take back what went to a device.

**Choice.** `internal/ninja/view`: new namespaces in which every mount is read-only, with overlays on the checkout, the home and the temporary directories. The existing tracer observes from inside, so it sees the files that the command does.

## What closes each way out

| way out | closed by | and named by |
| --- | --- | --- |
| files | read-only mounts; no capability to change them | a changed path that no overlay covers |
| devices, terminals | `nodev` on all but six; a session with no terminal | the guard |
| writing to a FIFO | Landlock | the guard |
| reading a FIFO, which takes its bytes | Landlock, which lets it read only in overlays | the guard |
| a socket with a path | overlays, and elsewhere the guard; from its version 9, Landlock too | the guard |
| the network, abstract sockets | a network namespace | the tracer |
| signals, shared memory | namespaces for processes and IPC | nothing |
| descriptors that the user's shell left open | closed | nothing |
| the sockets of a 32-bit program | seccomp | the tracer |
| keyrings, vsock | seccomp | nothing |

The guard sees each access while the tracer holds the call, and ends the view instead of letting it go on.
The third column matters as much as the second. `curl ... || echo default` succeeds in a view, with other bytes than outside, and those must not be taken for a clean build's. So whatever fails only in a view is an *obstacle*, and gives no files.

## Options

| question | options | why |
| --- | --- | --- |
| What to cover | An overlay on every directory of `/`; or on the few in which builds write | The few, and read-only ones on the trees that commands turn out to read. Each overlay costs a mount, and look-ups in it start cold. A write elsewhere is an obstacle. |
| Hiding a file | Remove it through the overlay; or put a whiteout in the upper layer first | Whiteouts. One hides a whole tree, so emptying a build directory costs its top level, and not its files. |
| The upper layer | tmpfs; or a directory on the outputs' file system | The directory. A result is swapped in by a rename, and takes no memory. tmpfs has the overlay's attributes only from Linux 6.6. A build directory on an overlay or NFS at first had no view, and [now gets tmpfs](ninja-fewer-exemptions.md). |
| Refusing sockets | seccomp on `socket` or `connect`; or the guard | The guard. A seccomp error comes before the tracer's notification, so the refusal would go unseen. And glibc tries `nscd`'s socket in every `getpwuid`. |
| Starting the command | A launcher of its own, in the keeper's process; or the existing one | The existing one, at the cost of a second start of the program. A tracer that is also the shell's parent would have `wait` take the stops that its shields need. |
| Ending a command that waits | A deadline; a share of the processor; or counting runnable threads | Counting. A working command on a loaded machine gets little processor time, but stays runnable. So does a shell that polls, which hung a test, so repeated runs of `sleep` count as waiting too. |

The kernel copies up no directory whose owner the namespace does not know, and an ordinary user's knows only that user. A checkout below a directory of root's in `/tmp` would be read-only. So the way to each writable directory is made in the upper layer beforehand.

**What failed.** The test that kills a build at every point left two processes behind for good, and the next build waited for their lock. Go's child waits on a pipe until its parent has mapped its users, and only then asks to die with it.
Two such children held each other's pipes. Keepers now start one at a time.

## Cost

200 runs of `:` on a busy machine, so only processor time counts: 41 ms each in a view, and 18 ms each observed on the disk. Most of both is starting `quarry`, twice and once. Nothing was done for speed, but for mounting with `volatile`, without which each view's end flushes the file system.

CMake and Meson each configured and built a small project in an emptied build directory. Git, `make -j`, Python's pools and AddressSanitizer ran. `script` met an obstacle, `/dev/ptmx`, and `unshare -r` failed, since `/proc` is read-only.

## What it does not do

- Before Landlock's version 9, a command [cannot use a socket of its own](bugs/race-past-a-views-guard.md).
- A search among all processes is an obstacle. A command that asks for one by its number, or signals it, finds none.
- A hard link to an old file copies it, which gives it another inode. `git clone` of a local path checks that, so it is [made to copy](bugs/clone-of-a-local-path.md).
- A directory with a mount below takes no overlay. Its subdirectories get one each, and its own files stay read-only.
- It needs user namespaces, and Linux 5.19 with Landlock. It was run on one kernel, with Landlock's version 11, as root and as an ordinary user.

## Directories that come and go

With a mount below `/tmp`, each other directory there gets an overlay of its own. If another program removed one while the view was being made, there was no view at all, and the edge was only listed as unverified.
A full run of the suite showed that, since its scripts remove their directories side by side. Such a directory is now passed over. The first fix forgot one that is removed and made again, which a loop of `mkdir` and `rmdir` showed at once. The race has no test in the suite.
