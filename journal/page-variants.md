# Pages that differ only in their sources

**The problem.** After a restart, the schedulers evaluate every unfinished build again. With 3% of the sources edited, 86% of a build's pages are new, and each was copied, checked and indexed in full.
With 120 such builds of 40,000 steps, decoding and comparing pages took 4.0 of 19 CPU seconds, and the copies were most of what the collector had to make room for.

| option | verdict |
| --- | --- |
| Store a recipe as changes to a base | No. A recipe's digest must not depend on what its sealer has seen. |
| Smaller pages | No. It changes every recipe's digest, and each upload asks about every page. |
| Keep sources in pages of their own | It would also fetch a fifth of the bytes, but is a new stored format, and the old one must still be read. |
| **Read a page as a variant of the last one that began with the same step** | Built. |

An edit changes one reference. A variant compares its bytes with those of the page that was read in full, reference by reference, and keeps only the plain content that differs.
Any other difference, such as a new step, takes the old way. A test requires the same answers from a variant as from a full reading, also for forged bytes.

**Gain.** `BenchmarkEdits/1200` on a busy machine, alternately: 61 and 68 ms before, 49 and 49 after. It allocates 19 MB in place of 26, of which 7 are the test's store.
On the cluster above, decoding and comparing fell from 4.0 to 1.2 s, in one profile each. Fetching, unpacking and hashing the pages remain, at about 15 ms a build.

**Cost.** Each page that is read in full holds 8 more bytes for each reference. A variant keeps that page's bytes alive, and is weighed as if they were its own.
