# Pacing cost a batch build its turn, and its tenth

Found by the simulator, once its rule for shares was strict again: 2 of 2,000 seeds.

**How it showed.** A batch build was starting its steps at an even pace, when another build filled the free slots. In a test it was left with 1 of 200, where its tenth is 20.

**Cause.** Batch steps had 5 s of slack however few slots were free, and a paced build was passed over until the next tick.

**Fix.** A batch step has no such slack while other builds wait, and the line is longer than the free slots. Paced batch builds are asked again as soon as that is so.

**Tests.** `TestPacingCostsNoBatchBuildItsTenth` and `TestStormsOfShares`.

**Cost.** On a nearly full farm, a batch build takes its share at once.
