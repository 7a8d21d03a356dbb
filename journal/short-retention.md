# Keeping a build for less time

**Problem.** CI makes most of a cache's bytes, and nobody reads most of them after a day. But there is one retention time, and [collection](retention.md) knows one stamp for each blob and one horizon.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Delete a build's own blobs by a list when its time ends | A hit in the same period writes nothing, so nobody knows whether a blob is still only that build's. |
| A second stamp and a second horizon | It changes the disk's index, its packs, the bucket's folders and repair. |
| **Backdate the stamps** | Chosen. A stamp never falls, so the longest need wins by itself. No format of the cache changes, and a node of 0.9 just keeps the blobs for longer. |

A *brief* build counts as accepted up to seven periods earlier. By arithmetic, the bytes of one that is kept for a day then stay for two to four periods, in place of nine or ten. Its client, its builders and its evaluation stamp with that period. Safety does not rest on that arithmetic: the build holds the horizon back until its time is over, as any build does.

## What it needed

- **Entries say that they are backdated.** A build used to trust the receipts of every entry of its own period. The ledger now copies the backdate from the receipts into the entry, and a build that needs more stamps it. So a step that CI and an engineer share is run once, and kept for the engineer.
- **A new cluster begins in period 8.** There is no period before 0, so in its first week a cluster could backdate nothing. Negative stamps would have met every place that takes 0 for "none". Instead the first leader records eight idle periods, with facts that 0.9 knows. A cluster that 0.9 founded backdates as far as it can.
- **The first period still retains nothing.** That saving went by the number 0. Now the calendar says that it is the first period, until a brief build comes. The builds accepted before that still retain backdated entries. At first only the founding leader knew this, in its memory. The stand-ins of `load` store no outputs, so their builds failed after any restart.
- **The client asks the leader before it uploads,** if the build has `--retain` or is at `batch`. It knows neither the setting nor the calendar. I first meant the cache nodes to choose the earliest stamp, and the evaluation to raise it. But a build that was cancelled before that would have had to hold up all collection for its whole time.

## Bytes that are lost, and come back briefly

"A stamp never falls" fails when the cache loses all copies of a blob, and a brief build writes the same bytes. That loss is beyond the promises, but a *later* build is not. Its scheduler remembered the blob as stamped, its last look found the blob there, and so it reported an output that went two periods later. Without the brief build, that look would have found the loss and rerun the step. Two tests reproduced it: one with a wiped disk and an output, and one with a bucket and a detached build's source.

| option | why not |
| --- | --- |
| A node that has lost its disk backdates nothing to before that time | The loss of one disk would keep all brief builds for the full time, for a week. And nobody hears of a deletion from a bucket. |
| Forget all stamps when a cache node restarts | Each restart would cost each scheduler 80,000 look-ups, and it misses the bucket too. |
| Make the last look a `Retain` | It needs two nodes where one did, and writes to a bucket what a reader need not. |
| **Whoever finds a blob also learns whether its stamp is early** | Chosen. The node's answer names those, and the asker retains them. It costs no round trip and no write when nothing was lost. |

So a brief build can no longer turn "missing" into "kept" for anybody: `Terms.Relying` is set for each look of an evaluation, and for the look at the sources of a build with `--key` or `--detach`. What a scheduler remembers of such looks now says for which period they were made. A blob that a large build [never looks for](bugs/lost-intermediate-output.md) stays as lost as it was, whether or not a brief build or a builder's own cache had a copy for a while.

## Limits

- Merged directories, timelines and the logs of failed steps keep their full stamps. They are small, and other builds share them without a word to the cache.
- In a bucket, a reader looks for a backdated blob in the two latest folders first, and so makes a few more requests.

## An old fault that it showed

A test showed the pin of a runaway build as lost. No byte was gone. Listing a failed build retains its entries in every period but 0, by a walk that has a build's limit on memory. The huge recipe that had ended the build stopped that walk too, so the listing counted as incomplete. Any cluster past its first period could do that, and no test had left period 0 first. The listing now goes on with the walk that has no limit, as a failing build already did.

I first guessed that the build and the survey had met their limits in different words. They had not.
