# Reports

A failed step's files were lost, so a failing test's JUnit file could not be had. Exiting with 0 to keep it cached the failure for everyone.

## Where they are kept

| option | cost |
| --- | --- |
| As outputs with a flag | Every comparison and every reference must pass over them, and one that forgets gives a false conflict. |
| A list in the entry | About 35 bytes for each report, for ever. |
| **One directory, named by the entry or the failure** | 34 bytes for a step that has reports, and none for others. `steps --json` needs one more fetch. |

Reports are part of the identity. Otherwise a hit on an entry that was made without them could give none.
A workspace step's output is all that it wrote, so the builder takes its reports out of that. A builder follows a report that is a link, since a link alone tells CI nothing.

No step reads a report, so a build retains them only as it ends. One that has kept going does so too, since CI wants the reports of the tests that passed.
No fact carries receipts for a failure. So the builder stores a failed run's reports before it reports, and the evaluator has them stamped before the build ends.

## A wrong guess: one later row

When an entry's reports are gone, the step is rerun, and the new ones lie beside the entry. At first, as for logs, each rerun replaced the last one's row.
The simulator failed 6 of 300 storms: a pinned build had given one rerun's reports, another rerun displaced them, and the pin's next renewal let them go.
Each rerun now has its own row, and a build takes the last from before its end. 1,000 storms then passed.
Those rows are never pruned: about 80 bytes for each rerun of a step with reports, also for `--check` and audits.

## Writing them

Replacing `DIR/STEP` whole, as `-o` would, lets `--reports build` delete `build/test` for a step named `test/a`. So only `DIR/STEP/NAME` is replaced.

Single runs, with the whole cluster on three cores of a busy machine, so they show only the order of size. 5,000 steps with one report each:

| | wall | client's CPU |
| --- | --- | --- |
| all hits | 0.06 s | 0.05 s |
| the same with `--reports`, into a new directory | 1.1 s | 1.3 s |
| again, over the first | 2.1 s | 2.9 s |
| `steps --json` | 0.11 s | 0.11 s |

A hit of one step takes 0.03 s of CPU time, with or without `--reports` (three runs).

The tests of toolz, under pytest, ran as 12 steps beside a failing and a flaky one. The manual's lines merged their reports into one JUnit file, with 182 cases and one failure.
