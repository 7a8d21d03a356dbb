# What no sandbox can check

The manual has [one list](../docs/sandbox.md#what-you-vouch-for) of what a recipe's author vouches for. This says why each line cannot leave it.

A builder can keep a result right in three ways: make a thing the same everywhere, put it into the identity, or void a run that it touched.

**The clock, chance and the machine.** Threads race, and `rdtsc`, `rdrand` and `cpuid` are no system calls. To make them the same takes one processor and a trap for each, and so the speed of every step. In the identity they would leave no hits. Nearly every step reads them and ignores what it read, so nothing can be voided either.
Inode numbers, and the order and size of a directory, follow from the order of a step's own racing calls. On disk they follow from the disk too.

**A file system's limits.** A step has a tmpfs, or [ext4](volumes.md) once its files outgrow its memory. `touch -d 2500-01-01 f` keeps that time in the first. In the second it gives 2446, since an inode has 34 bits for the seconds, and the call succeeds all the same.
The two also bound a file's size, links and attributes differently.

- It cannot be made the same. A tmpfs has no option for these, and seccomp cannot read a time, which is passed by a pointer. Our own FUSE file system could copy tmpfs's range, but is 3.4 times slower than ext4 for the largest steps, and has a bound on sizes too.
- It cannot be in the identity, which is known before the run. Which file system a step gets follows from the peak of its own racing processes.
- No run can be voided for it. The kernel cuts the time silently and counts nothing, and the file may be gone by the end.

**A call that fails.** The same step, given the same error, may handle it rightly or write a short output. From outside both exit with 0. So only voiding every run with such an error would do, and that needs the error.

- The kernel has no counter or tracepoint for a refused descriptor or terminal. The machine's stock of both is shared, so no identity can hold it. One low limit for all steps [made a right step wrong](bugs/unseen-refusals.md).
- Seccomp sees a call only before it is made, and tracing each return [gave wrong results](bugs/traced-steps.md).
- BPF at the end of every system call could see them. It puts every call of the machine on the kernel's slow path, and a test that uses up its descriptors on purpose would never have a run that counts. That was not built.
- `EINTR` from a step's own signal is part of ordinary running, and so is an I/O error that it provokes. A real one reaches only a step that has outgrown its memory, since the others write to no disk.

**A `portable` step's path.** Whether an output depends on the path is a property of the program: a checksum of the path looks like any other bytes. The builder's second run elsewhere shows that, but never that the program would not single out a third path. See [the report](bugs/portable-part-of-a-path.md).

**Translated ninja builds** have [their own proof](translation-without-guesses.md#what-cannot-be-told).
