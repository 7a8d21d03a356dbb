# Reuse by observation

## The problem

A workspace step is given a whole project, so its identity changes with every edit to any file. After a one-file edit, all 2,000
to 30,000 steps of a build are new to the trace, and each must be matched with an earlier run that looked at about 300 paths. The
trace must stay write-once, `--check` must mean something, and `quarry steps`, which evaluates a finished build again, must go on
giving the same lines.

## What we chose

- **A run is an ordinary entry, and the index only points at it.** The fact that records it adds two first-wins rows. No second kind of
  entry exists, so conflicts, `trace` and lost bytes work as before.
- **A family's records are a log, of which the newest 32 count.** The design had each distinct record filed once. A record that 32 others
  had pushed out would then never be tried again, although each later edit would run the step and make that very record. So a record is
  filed again if it is not among the newest 32. **Superseded** by [groups of records](groups-of-records.md).
- **A rerun is reported under the matched entry's id.** The ledger needed no new rule: it compares, flags and keeps the first. The
  lease's token covers that id and the step's families, so a new leader that adopts the lease trusts neither to the builder.
- **Two builds that race each keep their own entry**, and the first is filed. Flagging the second as a conflict, or handing its build the
  first's outputs, would make one build depend on the timing of another that has different inputs.
- **A precedent for each family**: the last entry that it came to, a tree in which that held, and a 4-byte hash of each look and of its
  parents. Two trees are compared once for all the steps that share them, and a step whose hashes miss the differences is a hit without
  its record. A collision only sends a step the long way. Decoded records would take some 600 MB at 30,000 steps, by our estimate, against 50 MB.
- **A cold build reads the records of its own runs** while it waits for builders. Otherwise the first edit, which is the one
  that people judge by, would pay the "nothing in memory" figure below.
- **Workspace steps are never "heavy".** By its size every such tree would be, and each of 2,000 names would have become a fact about
  which builders are warm for it.

## Keeping `steps` the same

Several entries can serve one step: its own and a matched one after a race, or two records of a command that does not repeat its looks.
We considered three ways to make the listing take the one that the build took, and built only the last.

| | why not, or at what price |
| --- | --- |
| the earliest entry that matches | It needs every record of the family tried, and some families have thousands. |
| a fixed order, as of the build's acceptance | It forbids precedents, since what a scheduler remembers would change the answer. A record that was lost, and that the build's own run restored, would change it too. |
| the result names a blob of (identity, entry) pairs | 64 bytes a matched step, 2 MB at 30,000, and one upload. A build with nothing changed names the same blob and uploads nothing. |

With the blob, the evaluator may take any entry that holds, and a listing reads no record. A cancelled build has no blob, since the cancel is
proposed without its evaluator. Its listing searches the index as of its end, without precedents, which is why the rows carry ledger indexes.

A test of the race found that a page's memory could go on giving the matched entry after the step's own identity had got one. The own entry now comes first there too.

## Figures

Each compile has 300 looks, each 50 have a link, and one source is edited. The machine has 32 EPYC cores and was shared, at a load of 14 to 34.
"Cluster" is the scheduler's `evaluate` time under `quarry up` on a memory disk, with three schedulers and three cache nodes.
"Alone" is `go test ./internal/evaluator -bench Workspace`, whose ledger and cache are maps, and which decodes records on one core.

| | 2,000: cluster | alone | 30,000: cluster | alone |
| --- | --- | --- | --- | --- |
| one edit | 46–53 ms | 21 ms | 490–570 ms | 305 ms |
| nothing changed | 4–5 ms | 2.5 ms | 57–69 ms | 37 ms |
| a checkout at another path | 43 ms | | 600 ms | |
| one edit, nothing in memory | 470 ms | 370 ms | 5.6 s | 5.4 s |

The last row is what precedents save. About half of it is decoding and outlining records, and half is fingerprints.

We expected matching to dominate an edit. With links whose layers were the base and 50 outputs, an edit took 520 ms alone at 30,000, and the
largest part was merging those layers again because the base had changed. Layers cannot be regrouped for the recipe: a file between two
directories hides the lower one. A recipe that gathers the outputs in a step without a command avoids it, and gave the 305 ms.

Ordinary steps: `BenchmarkAllHits` (40,000 steps) had medians of 21.4 ms before and 22.3 ms after, in ten alternating runs that ranged from 13 to 23 ms.
`BenchmarkOneEdit` had 99 and 100 ms in eight.

The run at 30,000 also found that a page made mostly of layers did not decode: the decoder took an input to need three bytes, and a layer has two.

## Left undone

- A follower's rehearsal fills its pages but makes no precedents, so the first edit after a failover or a restart takes the last row's time.
- A step that is already queued is not matched again when another checkout's run of it ends. Two cold builds at once each do most of the work.
- A family has one precedent. Users whose trees differ in a step's inputs take turns at the long way for that step.

## The rules for a hit

For a new tree, the evaluator tries:

1. the step's own identity;
2. the entry that this command last matched, if the two trees differ in nothing that it observed;
3. the command's 32 newest sets of observations.

After a match, `quarry steps` shows the id of the entry that matched. `--check` runs the step in your tree and compares the outputs with that entry, and so does
a rerun to replace lost outputs. Such a run makes no second entry, and a difference is a conflict of the one that matched.

A step may run although some entry would have served. That happens if the entry was recorded after the step was queued, if its observations are not among
the newest 32, or if the cache has lost them. It costs only time.

A portable step also counts as depending on its path if the command's size, times the size of its mounts' names and paths, is over 64 MiB.
