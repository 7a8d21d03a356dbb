# Many records of one command

## The problem

`TestTranslatedTestsThatShareNothingRunOnce` failed once in CI: configure ran again after an edit that it does not see. Every project that `quarry init`
sets up has the same configure command, so all are one family. A search tried the family's last match and its 32 newest records, and hits did not make a record newer.
So 32 other projects, or branches with other files, pushed a record out for good.

We confirmed it by configuring 33 other projects between that test's two builds. It then failed as in CI, and passes with the fix. `TestBranchesWithOneCommandDoNotPushEachOtherOut` does the same with a cheaper step.
We did not see CI's own ledger, so that this was the cause there remains an inference.

## Options

Only the last two were built.

| | why not, or at what price |
| --- | --- |
| More records, or as many as the step's run time pays for | It only moves the limit. |
| Let a hit make its record the newest | It takes a fact for each hit, and fails once more than 32 projects are active. |
| File a record under the user and recipe file, or under the names in its tree | CI builds all branches in one checkout, and branches can differ only in what a file says. |
| File it under one file that it read, such as the top `CMakeLists.txt` | That tells projects apart, but not their branches. |
| A tree of looks in the order in which the run made them | It is exact, but takes a row for each look, or a chain of blobs that must be retained. Builders would have to report that order. |
| Choose the group before the run, and send it with the want | The record is not known yet, so it may lack a look that the group depends on. An edit there would lose the hit. |
| Try every record | Right, and the least code. But a miss costs time in proportion to history: 621 blobs fetched among 600 records. |
| Try every record that may hold, and divide full lists into groups | Chosen. |

## What we chose

A record does not say what its run found, so the ledger cannot sort records. The evaluator can, just after the run, because it has both the record and the tree.
The first 16 records of a list stay there. For a later one, the evaluator takes a *probe*: those of its looks that at least half of the 16 share. The probe's fingerprint in the
tree names a group, and the fact `RecordsMoved` moves the record there. A search takes the fingerprint of each probe, and follows it. Groups are divided in the same way.

- **It loses no hit.** A probe has only looks of the record, so wherever the record holds, the probe leads to its group.
- **It divides well.** Runs of one command begin alike, and part ways at a look that has different answers. They all have that look, so it is in the probe.
- **A move is only a hint.** A record that was not moved is still tried. So a burst of first runs, a cancelled build or a failover costs only time.
- **Probes are in the ledger**, up to 128 KiB of paths each. As blobs they would need stamps, and a lost one would hide a whole group.
- **Release 0.9 applies the same facts.** The rule that files a record is unchanged, and a leader proposes moves only from protocol 10 on. Until then a search tries all records of a family.
  Groups and probes use the keys of families, so backups hold them without a new kind of row.

`go test ./internal/evaluator -run KeepTheirHits -v` counts the blobs that one miss fetches, with 600 records of 17 looks:

| checkouts | the first rule for probes | the final one |
| --- | --- | --- |
| 600 projects | 20 | 20 |
| 600 branches of one project | 69 | 21 |
| 7 projects in turn | 53 | 54 |
| 15 projects, one after another | 260 | 20 |

A record that fits none of a list's probes needs a new one, so they must shrink, or every deleted file would add one. The first rule kept every second look for the second probe, every fourth for the third, and so on.
That was a wrong guess: two projects share very few looks, and it threw away the one that told them apart. Now a probe is thinned only until it is half the size of the list's smallest.

## Left undone

- A command whose looks are random has records that no probe divides, and each miss reads them all.
- The time of a search is not measured on a real project with a long history.
- If a second entry has a record that is just being moved, and its own move is lost, it is not found again. That costs one run.
