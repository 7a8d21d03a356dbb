# `readlink` into its own buffer gave a stale hit

**Found by.** A tester of the sandbox.

**How it showed.** A workspace step called `readlink(name, name, size)`. It was still a hit after the link was pointed elsewhere.

**Cause.** The [kernel's log](../logging-look-ups.md) reads a path when the call returns. By then the answer had replaced it.

**Fix.** The log's program compares the path's bytes with the answer's buffer. If they overlap, the path counts as unreadable, and the step starts again with its calls held.
That check comes before the one for an empty path, since the answer of `stat` may begin with a zero.
Of the four logged calls, `readlink` and `newfstatat` write to memory, and `openat` and `access` do not. All other calls are held, and read before they start.

**Cost.** Such a step starts twice.

**Test.** `TestAnAnswerOverItsOwnPathHidesNoLook` tries both calls, on each side of both borders.
