# The simulator's judge refused a check's true failure

**Found by.** The simulator, with seed 45003470 of `TestStormsOfAnUpgrade`.

**How it showed.** A check's rerun of a random step differed. The build then started again on a new image, and ended as `nondeterministic` for the old image's step.

**Cause.** The judge's. A check [keeps its difference](check-differences.md) on purpose, but the judge knew only a build's last image.

**Fix.** It accepts that failure only from a check, for a random step that has run twice, and that the recipe needs on an image which the build has had. `TestStormInWhichACheckKeepsItsDifferenceOnANewImage` keeps the seed.

**Cost.** None.
