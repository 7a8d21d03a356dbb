# Shapes whose cost did not follow the change

A step's identity is a hash of its whole merged tree, and that cannot change. Times are the evaluator's alone, from `BenchmarkHeavyShapes`, one run each
on a 32-core machine with a load average of 100 to 300. "Cold" has nothing in memory, and "edit" follows it with one source changed.

| shape | f08a7e6: cold; edit | now |
| --- | --- | --- |
| 4,000 steps each add a file to one directory of 4,000 | 2.0 s; 6 ms | 0.07 s; 8 ms |
| 16,000 and 16,000 | 27 s; 0.28 s | 0.66 s; 0.04 s |
| a chain of 3,000 merges, whose last one is used | 1.9 s; 2.1 s | 0.03 s; 5 ms |
| the same, with a compile for each link | 2.7 s; 2.0 s | 2.3 s; 0.02 s |
| 10,000 steps that list 210 headers each | 1.0 s; 0.36 s | 0.47 s; 0.19 s |

The cold figures of the first two rows and the last rest on idle processors. When the machine had none, the second row took 7 s.

## One large directory

Each merge sorted, encoded and hashed all its entries. Now it settles only the names that other inputs claim, and hashes the directory's bytes with
those spliced in. The hash's state is saved every 4 KiB, so hashing starts at the first change. What follows that must still be hashed, so the shape
stays quadratic, at about 45 bytes for each pair of step and file. The rest of the gain comes from computing heavy identities on up to 16 processors.
Builders merge with the same code.

On a cluster of 16 cores, 8,000 such steps took 4.1 s cold, and 0.07 s with nothing to run. The builders used 48 CPU seconds and the schedulers 5. In a builder's profile, half of its own time
goes to making each step's merged directory and comparing it with the last. Only a tree that is held as a base and a change would end that, and it was not built.

## Chains of merges

The edit was slow because the chain's directories, 400 MB of them, pushed each other out of the memo cache. Once a large merge is stored, only its
result is remembered now. My first try kept those results in the same table, where the directories pushed them out too, and gained nothing.

For the cold case, a merge that only another merge needs is put off, and the last link merges all the mounts at once. A chain of 20,000 used to pass the limit of 1 GiB
on merged directories. When other steps need the links too, every link has to be made and stored, and that is still quadratic.

## Narrow trees of generators

A tree with 4 branches and 12 levels is past the limit of 200,000 generators. Depth first, nearly as many must run before that shows.

| option | verdict |
| --- | --- |
| Estimate the tree's size from its first levels | No. A guess must not fail a build. |
| A lower limit for generators below several branchings | No. One generator for each of 30,000 directories is a real build. |
| Breadth first | Each run counts all the generators that it names, so a quarter as many run. But an endless tree needs depth first. |
| **Breadth first, behind one generator at each depth that goes first** | Built. Once a recipe is more than 16 deep, all go depth first. |

Equal estimates were not enough for breadth first: the build still ran 124,470 steps, in 40 s. With shallower generators strictly ahead it fails after 50,751, in 16 s.
By arithmetic, a tree of 2 branches that only just passes the limit still runs about half of it.

## Later: the builder's part of one large directory

16,000 steps that each add a file to a directory of 16,000 took 6.8 times as long as 4,000. Three parts of the builder went through all entries for each step, and two of them under a lock that all its steps share.

| part | for each step, with 16,000 | now |
| --- | --- | --- |
| counting and checking the merged directory's entries | 0.6 ms | A tree knows of which it is a variant, and counts only what it adds. |
| comparing it with an idle view's, under the views' lock | 0.5 ms | Only the names that either has added: under 1 µs. |
| looking for each file in the builder's cache, under that one's lock | 18% of the builder's CPU | The shared directory is known to be whole, so only the added files are sought. |

These are single runs of `load flat --builders 1 --slots 8`, with the whole cluster on 8 cores of a shared machine:

| | 4,000 steps | 16,000 steps | the builder's ms a step |
| --- | --- | --- | --- |
| before | 9.3 s | 7,044 done after 60 s, and stopped at 90 | 5.5; not known |
| the first two | 9.3 s | 68.7 s | 5.4; 10.1 |
| all three | 9.1 s | 47.0 s | 4.4; 5.8 |

**A wrong guess:** I took the first two for all, by reading and a benchmark of the package. Only a profile of a real builder showed the third.

So the ratio is now 5.2, where 4 is linear. What is left is quadratic too. The identity is a SHA-256 of the whole listing, which the evaluator and the builder each hash from the first change on: up to 1.4 MB, or 0.8 ms. That cannot change. The builder also copies 1.3 MB of entries, which takes about as long, and would go only if all readers of a directory took it as a base and a change. A step that replaces an entry, or adds one in a subdirectory, still has all entries counted and sought, though no longer compared.
