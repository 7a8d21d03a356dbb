# What no sandbox can check

The manual has [one list](../docs/sandbox.md#what-you-vouch-for) of what a recipe's author vouches for. This says why each line cannot leave it.

A builder can keep a result right in three ways: make a thing the same everywhere, put it into the identity, or void a run that it touched.

**The clock, chance and the machine.** Threads race, and `rdtsc`, `rdrand` and `cpuid` are no system calls. To make them the same takes one processor and a trap for each, and so the speed of every step. In the identity they would leave no hits. Nearly every step reads them and ignores what it read, so nothing can be voided either.
Inode numbers, and the order and size of a directory, follow from the order of a step's own racing calls.

**A file system's type, blocks and holes.** A step has a tmpfs, an overlay, or [a volume](volumes.md) once its files outgrow its memory. Which it gets follows from the peak of its own racing processes, so no identity can hold it. The kernel names the type itself, and a tmpfs's holes go by the size of the pages that are free.

**A call that fails.** The same step, given the same error, may handle it rightly or write a short output. From outside both exit with 0. So only voiding every run with such an error would do, and that needs the error.

- The kernel has no counter or tracepoint for a refused descriptor or terminal. The machine's stock of both is shared, so no identity can hold it. One low limit for all steps [made a right step wrong](bugs/unseen-refusals.md).
- Seccomp sees a call only before it is made, and tracing each return [gave wrong results](bugs/traced-steps.md).
- BPF at the end of every system call sees them, and a guarded builder [voids those runs](bugs/unseen-refusals.md). It takes root.
- `EINTR` from a step's own signal is part of ordinary running, and so is an I/O error that it provokes. A real one reaches only a step that has outgrown its memory, since the others write to no disk.

**A `portable` step's path.** Whether an output depends on the path is a property of the program: a checksum of the path looks like any other bytes. The builder's second run elsewhere shows that, but never that the program would not single out a third path. See [the report](bugs/portable-part-of-a-path.md).

**Translated ninja builds** have [their own proof](translation-without-guesses.md#what-cannot-be-told).
