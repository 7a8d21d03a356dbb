# Loss of power, and jumps of the clock

## The question

A kill keeps the page cache, so it tests no sync. Power was last cut [under the third version](past-checks.md). Since then the cache has moved its index and cursors to disk,
the ledger [waits once for a commit](one-wait-a-commit.md), builders are guarded, and a write waits for two zones.

Do the promises hold under load when single machines, a zone, or all machines at once lose power, and when their clocks jump both ways? That is: is each accepted build kept, does each end,
can all its outputs be fetched, and does no entry change? And do they hold while old builds are collected and credentials are renewed?

The same virtual machines are to answer two smaller questions before the runs on 1,000 builders. Do twenty guarded builders work on one machine of 8 cores? How many checkouts a second can one client machine submit?
[Hard Day's entry](hard-day.md#can-client-machines-make-40-checkouts-a-second) has those answers.

## The runs

Three schedulers, six cache nodes and three machines of guarded builders lay in three zones, on twelve virtual machines. [`chaos load`](../tools/chaos/doc.go) ran on machines that got no faults, and recorded each command and its answer.
`chaos check --skew 200ms --jumps 1h` then fetched all that was promised, and judged the record. A machine was back within 1 to 13 s. Clocks were set at random, from 5 days behind to 400 ahead, both under running nodes and before a start.

| | a week's retention | `--retention 2m`, `--lifetime 12m` | a week's again |
| --- | --- | --- | --- |
| the code of | de797658 | 0cfcc474 | e53f7198 |
| builders; disks' operations a second | 30; 3,000 | 6; 1,000 | 30; no cap |
| load | 16 clients for 215 s | 8 for 330 s | 8 for 100 s |
| power cuts of one machine; a zone; all | 3; 3; 2 | 6; 9; 6 | 1; 2; 3 |
| settings of a clock | 84 | 240 | 60 |
| builds; digests fetched; entries | 2,669; 7,529; 4,886 | 2,158; 1,769; 3,858 | 1,024; 2,526; 1,798 |
| **violations; failures excused; exits with 69** | **0; 0; 0** | **0; 0; 0** | **0; 0; 0** |
| the slowest command | 11.4 s | 13.7 s | 7.8 s |

In the first two runs, that the faults struck is seen in an unsynced file, which was shorter after 127 of 149 starts, and in ten warnings of a pack with torn records. No scheduler took its disk for damaged or old.
In the second run, 19 late questions found their builds collected, and credentials were renewed 48 times.

**The check can fail.** With the sync of the cache's packs taken out, 4 s of load and one cut of all machines gave 513 violations in 61 builds.

After the first run, by an oversight, the clocks stayed up to 405 days apart while a new cluster was founded and built 40,000 steps, and 25 commits after them. All were right, and each step ran once.

## What this does not show

- The cut drops unsynced data and kills the programs, but the kernel goes on. No block is half written, and any sync saves all earlier creations and renames. So a missing sync of a directory would pass.
- "All at once" is within a second.
- Clocks jumped by whole hours, and never the clients'. No cluster had a bucket or a gateway.
- No sync of the ledger was removed on purpose.
