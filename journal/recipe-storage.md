# A recipe whole, or in pages

## The problem

Every commit generates a recipe of 40,000 steps, of which a few are new. Pages let it share the rest with its neighbours,
but they cost an index, a second round trip to read, and a question about some 600 blobs in each upload. They had been
[chosen by counting](sealed-recipes.md#pages-not-one-table). This is the measurement.

## The two designs

- **Whole** (`ca0cfa3`): all steps are inside the root, so a recipe is one blob.
- **Pages** (`a8f25a0`): runs of about 64 steps, cut by the hash of their names.

Nothing else differs. The builder still parses only the text that is new in both. What the evaluator remembers for each
page is of no use to a whole recipe, and that is part of the price.

## Figures

One machine with 32 cores, 3 schedulers, 3 cache nodes and 4 builders. The fake monorepo has 40,000 steps and is already
built. Each commit edits one comment, so configure and one compile run. Pages ran before whole, on the same cluster directory,
in two rounds.

| | pages | whole |
| --- | --- | --- |
| One build, eight in all | 0.27 to 0.33 s | 0.51 to 0.73 s |
| CPU of the schedulers for it, median | 0.10 s | 0.29 s |
| CPU of the cache nodes for it, median | 0.08 s | 0.30 s |
| 23 builds at once | 1.36 and 1.23 s | 2.06 and 1.99 s |
| CPU of the schedulers for each | 0.06 s | 0.46 to 0.49 s |
| CPU of the cache nodes for each | 0.04 to 0.05 s | 0.25 to 0.29 s |
| The leader's peak memory after 40 builds | 208 MiB | 2.7 and 3.1 GiB |
| First build after a restart of every node | 1.38 and 1.48 s | 1.68 and 1.60 s |

The 23 builds include builders that stage the tree for the first time. Two more such storms with pages took 0.78 and 0.75 s.
Whole recipes were not given that second chance. Failover was not measured; the last row is the nearest thing.

## The choice

Pages. A whole recipe costs the schedulers and the cache nodes 0.75 s of CPU a build in a storm, which is nearly all
that 200 builds in 5 s may spend on 32 cores.

I expected whole to win when nothing is in memory, since it is one fetch. It did not win there either, though that row favours
pages in one way: the cache nodes already had most of them.

What pages cost: a reader finds steps by name, the format has two kinds of blob, and an upload asks about every page. That
question is one round trip. A builder could skip it for pages that it has uploaded before, but an upload needs receipts from the
nodes' present incarnations, so it stays.
