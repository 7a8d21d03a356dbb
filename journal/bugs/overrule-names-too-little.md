# `overrule` did not say that pins and quarantines may be lost

**How it showed.** After a forced overrule, a pin was gone and a quarantined output was a hit again. The warning had named only builds and steps.

**Found by.** A tester of the operator's tools.

**Fix.** The warning and the manual name them. It costs nothing.

**Test.** The tests of `overrule` look for that sentence.
