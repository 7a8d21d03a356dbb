# What the user of a translation vouches for

A line stays in [the manual](../docs/generators.md#what-you-vouch-for) only if Quarry can neither give ninja's result nor refuse the edge.

Two facts serve each proof. What an ordinary edge hands on must be the same in each run and on each builder, or `--check` would fail it.
And one `stat` gives a file's kind, size, blocks and times together. Nearly every program calls it on what it opens, so to refuse an edge that may have used one of them is to refuse `cat`.

**Removed: an edge depends on each edge whose files it uses.** Without that dependency, ninja may run the other edge later or at the same time. The edge gets just that, so its result is right, and the manual states it as behaviour.
Two unordered writers are refused, and [tests are checked](bugs/translated-tests-undeclared-order.md).

**Stays: whether a read has moved a time of access.** Ninja has no one answer: it moves under `relatime`, and not under `noatime`. The translation gives the second.
The first is the clock's time on each file that an edge has read, which does not repeat. A later edge learns it by `stat`, so it cannot be refused.

**Stays: a time of access with a fraction of a second.** `touch -a -d` and `cp -p` set it by the same call. The second copies the moment at which the kernel last read the original, which does not repeat.
So handing it on fails ordinary copies under `--check`, and refusing it refuses them. Whole seconds are handed on, since the kernel's stamps all but never have those.

**Stays: small holes.** A linker seeks past the end of its output, and the file system decides which gaps become holes. That differs between memory and disk, so even between two runs on one builder.
Handing them on does not repeat, refusing their writer refuses links, and their reader learns of them by `stat`. The edge gets what ninja gives on a disk that fills them. Holes larger than any linker's are refused.
