# The bound on directories that are held at once went by what was remembered

**How it showed.** A build needed directories whose listings were past a ninth of `memory_bytes`, or 1 GiB. It passed on a scheduler that remembered them, and failed with `limit_exceeded` on one that had to fetch them.

**Found by.** The work on [limits that go by the recipe](limits-by-the-recipe.md), which left it open.

**Cause.** All that had been fetched counted, for whatever step. So did one batch of workspace searches, and all the trees that were retained or recovered together.

**Fix.** Only one merge, or one reference, can be past the bound, and each is measured whether or not its directories are remembered. Everything else takes turns:

| what does not fit | now |
| --- | --- |
| the merges and references of many steps | One is served alone. A step keeps what its references have selected, and lets go of their directories. |
| trees to retain or recover | They are opened in parts. |
| a batch of searches | It is halved. A single search that does not fit is a miss, so its step runs. |

**Tests.** `TestTheDirectoriesOfOneStepCountWhetherOrNotTheyAreRemembered`, and each case of `TestDirectoriesThatDoNotFitAtOnceAreTakenInParts`.

**Cost.** Such a build takes more round trips to the cache, where it used to fail. Not measured.

A single listing that is larger than the bound still fails the build that has to open it. That takes a `memory_bytes` below 1.2 GiB, since no listing is over 128 MiB.
