# Cheap waiting builds, and storms

Figures are from a 32-core machine with a load average of 100 to 300, so times are upper bounds and only ratios mean much.
The earlier design is f08a7e6. This one began with "Split the evaluator, and let a waiting build hold no page" (3a89644).

## A build held its whole recipe

**Problem.** A build kept every page of its recipe until it ended. With 120 scattered edits that was 12 MiB of its own, and evaluation
stopped at about 285 builds. After a restart, 300 builds each fetched the same pages, and each was charged for them.

| option | verdict |
| --- | --- |
| Drop the graph, and evaluate again on each answer | Not built. 1,200 answers would each cost a whole evaluation. |
| Share equal steps between pages, and keep only those that wait | Not built. It shares nothing between builds with their own step names, and 400 waiting archives still name 40,000 inputs. |
| Also drop what is known of finished steps | Not built. It saves 0.3 MiB, but a later output of the recipe could need those steps, and recovery needs their entries. |
| **Let go of the pages, and keep a pointer for each step** | Built. A waiter is a number, and a page is fetched again when one of its steps is ready, unless the memo cache still has it. |

Three things had pinned pages unseen: a task's strings, a remembered step's inputs, and the names in a merged directory. All are copies now.
A test measures the heap: with its own names, a build of 10,000 steps holds under 400 KB. Builds that need one blob at once fetch it once.

## Scattered edits

With 3% of sources edited, 86% of pages are new, though 97% of their steps are not. Two changes address that. A page is read in place, as its
bytes and a few tables without pointers. And a new page inherits from the last that began with the same name: what each equal step
came to, and which of its sources are already stamped.

`BenchmarkEdits` takes a build of 40,000 steps up to its first wait. The first and last columns ran side by side, twice.

| edits | f08a7e6 | read in place | and inherited |
| --- | --- | --- | --- |
| 3 | 14, 13 ms; 1.6 MB allocated | | 13, 11 ms; 1.2 MB |
| 120 | 47, 35 ms; 15 MB | | 22, 14 ms; 5.9 MB |
| 1,200 | 130, 115 ms; 69 MB | 87 ms; 39 MB | 51, 34 ms; 26 MB |
| 120, with its own step names | 146, 113 ms; 81 MB | | 62, 54 ms; 31 MB |

A build with its own names finds no sibling, and gains only from the flat pages and from sharing each resolution.
A build with few edits gained nothing. It was already a walk of 40,000 pointers, bound by cache misses.

## Stamping

The first build of a period stamps all that it hit. It took 290 and 207 ms in `BenchmarkAllHitsByPeriod`, and now takes 158 and 109, with the test's store
included. Most of that is no longer on the build's path: with many hits, only a step's inputs are stamped before it is wanted, and the rest while it runs.
Files that any build recorded in the present period need no stamp at all. A large walk waits for one that is under way to end, where it used to poll.

## Storms

**Problem.** Builds that need the same cold steps each wanted all of them. [Holding builds back](evaluator.md#a-crowd-of-cold-builds) bounded the memory, but not the
8 million wants, and a held build had not seen its generators.

| option | verdict |
| --- | --- |
| Hold back, by ceasing to expand | f08a7e6. |
| A follower wants one input of each waiting step, and looks again when that ends | Not built. Fair shares would run exactly those steps first, so the follower would want them all in turn. |
| A follower keeps a node for each step, and wants nothing | Only for steps that already have a node. For all, it is 280 bytes times 8 million. |
| **A follower drops the step, and its consumer watches one input chosen at random** | Built. It looks again about ln n times for n inputs. |

The window uses the same means. A build walks its whole graph and skips the steps that do not fit, so generators are always found.

Following has a price. A follower claims no fair share for those steps. If the builds that it follows are cancelled, running steps start again. If a step
fails, the followers run it once more, together. Handing them the failure would be wrong: one may have been submitted after another scheduler reported it.
So following starts only past 60,000 wants, needs two other builds, and never applies to a build's first 1,024 shared steps.

With 100 cold builds of 10,000 steps, the three schedulers used 15.9 s of CPU, against 6.1 s for one build, and at most 402 MiB. Each step ran once.

At full size, on a machine whose host was starved, both storms missed their targets. The cold storm took 70 s, which is 1.25 times one build and 33 s more, with
947 MiB in a scheduler. The warm storm took 19.7 s. Evaluation had 51 of the first's 1,850 CPU seconds and 9 of the second's 530. In the median build, configure ended
22 and 16 s after the client began.

A wrong lead: on 1,000 builders, followers logged up to 12 s of evaluation. The profile had 11 s for all builds together. The log had counted the 10 ms
pause by which a large build batches its answers.

## Questions

`why ID STEP` and `logs` evaluated the whole build for each call. Evaluating only what lies below the step cannot say whether the build needed it. So the leader
keeps each evaluation, which at rest is as small as a waiting build. For 200 calls about 20 builds of 40,000 steps, the schedulers' CPU fell
from 6.7 to 0.9 s for `why`, and from 3.2 to 0.7 s for `logs`. The first question about a build still walks all of it.

## The thresholds

With the default `memory_bytes`:

| when a scheduler's builds together want | a build |
| --- | --- |
| over 60,000 steps | Sends only 1,024 wants for steps that two other builds there want too. For the rest, it is woken when those builds hear of a result. If they end first, it wants the steps itself, and one that was running or had failed may run again. |
| over 240,000 steps | Keeps about 1,900 wants out, besides those for generators and what they need. |
| over 720,000 steps | Keeps a sixteenth of that. |
