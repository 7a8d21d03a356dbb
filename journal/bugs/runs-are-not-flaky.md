# `quarry flaky` does not see the runs of `--runs`

**Found by.** A tester of the farm's history.

**How it showed.** `quarry test --runs 40` failed half of a test's runs, and `quarry flaky` listed nothing.

**Cause.** A step is flaky if one identity has both failed and passed. Each run of `--runs` has an identity of its own, so that it is no hit, and a name of its own.

**Why it is open.** The schedulers would have to learn which steps are runs of one test, which takes a new field of a step. To guess that from names such as `a (run 2)` would misjudge users' own steps. The command's own report has the verdict of each run. `TestATestThatFailsSomeOfItsRunsIsFlaky` is marked.
