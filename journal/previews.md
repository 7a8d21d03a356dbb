# Fetching a recipe while it is recorded

**Outcome.** When a builder reports a large recipe, its cell tells the waiting builds its digest. They fetch it while the ledger records the result. With round trips of 2 ms, that took about 6 ms off a small build's first compile. It has not been timed on a farm, or for a rebuild.

## The problem

In Day on 1,000 builders, evaluation added 36 ms before configure and about 105 ms before the first compile was wanted. The evaluator alone needs 0.6 ms for the first, and 35 for the second in a rebuild, of which 14 go to reading 11 MB of pages. The rest is round trips to busy cache nodes: one before configure, and after it two fetches and one upload. Recording configure's result took 77 ms just before those, in which the evaluator did nothing.

## Options

| option | verdict |
| --- | --- |
| **Tell the evaluator the recipe's digest at the report** | Built. It hides both fetches and the reading. A blob is checked by its digest and goes only into the memo cache, so a result that loses a race costs a fetch and nothing else. |
| Evaluate the unrecorded result too, and hold back the wants | It would hide the walk and the upload as well. But the fetch takes most of the recording's time already, and the graph would need a result that it can take back. |
| Give the first wants their merges' own inputs, so that no upload comes first | It saves the upload, and two levels of the builder's fetches. But a step's lineage goes by the paths of its directories. The longest compiles would lose theirs just when it matters. |
| Make the new pages from their siblings | The substitution must be learnt from a first fetch, which is one more round trip. |
| Send the checked-in recipe with the submission | It saves the one fetch before configure, about 3 ms when the cache is not busy, through client, leader and shard. Not built, so **that part is unchanged**. |

A preview goes only to a build that rests, and only while nobody stands in the evaluator's line. Recipes whose first page is under 16 KiB get none: those come by the thousand, and are fetched in batches. A scheduler of 0.10 sends none, and ignores them.

## Figures

`load stand-in-day --rate 3 --builds 24 --builders 150 --time-scale 0.05 --seed 5` ran three times with and without previews in turn, on 8 cores of a busy machine, with round trips of 2 ms. Each figure is the mean of the three builds around the median.

| ms | without | with |
| --- | --- | --- |
| evaluation before the first compile | 14.4; 8.1; 6.1 | 2.2; 7.0; 1.5 |
| added p50 | 110; 83; 162 | 107; 111; 78 |

The second row is noise. I first tried `stand-in-rebuilds`, where the one cell's loop decides the wait: 2.4 s with previews and 1.7 without, in one pair whose acceptances also took 22 and 6 ms. That says nothing of either.
