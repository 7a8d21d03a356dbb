# A recipe that lists every header

40,000 steps that list 210 headers each are 350 MB of JSON, and 8.4 million inputs. With nothing to run, the client took 13.7 CPU seconds (`load headers`), and nearly 3 GiB had been reported.
The driver's own first figure for memory was worthless: a child's peak starts at its parent's.

Three things were the cause, found by reading the allocations per input.

| cause | cure |
| --- | --- |
| References were made distinct only within a section of 64 KiB, about six such steps. Six million of them took 88 bytes and a joined path each. | Small sections serve only a builder's memory of the last commit. Without one, a section is a whole share of the file, and there are about 120,000 references. |
| Every page was kept, with its list of what is below it, though the cache has nearly all. | Above 64 MiB of source, a page is hashed and dropped. The upload writes again those that it must send. |
| The check of limits read the whole file on one core, and so did `read`. | A parser asks for the check only once it has met enough steps or strings for a limit to be possible. The file is read in pieces, in parallel. |

Sealing now takes 3.1 CPU seconds and allocates 765 MB, of which the file itself is 350 and the inputs 200.

Options that were not built: numbering each pair of path and reference would save another 130 MB, at the price of a second index. Mapping the file would save its
copy, but a file that shrinks meanwhile would kill the client with SIGBUS. A new sealed format that names a set of headers once would also spare the evaluator, and changes every recipe's digest.

## The same workload killed builders

Its cold build missed the gate, with up to 261 executions too many. I suspected the new verdicts on slow builders. The logs showed a crash: every step gets a layer of its own
here, each finished step evicted old layers in its own goroutine, and 10,000 of them waited in the kernel, which is Go's limit on threads. Now four evict at a time,
and a builder that is far behind removes a layer before it makes one.
