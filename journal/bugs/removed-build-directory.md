# A step ran in a removed directory

**How it showed.** A step found `/build` empty, and could write nothing there. One with no outputs, such as `! grep -r TODO .`, would succeed and be recorded. Any other was blamed for the failure. No release had this.

**Found by.** A review of [keeping `/build` mounted](../cost-of-a-cell.md).

**Cause.** Builder and supervisor each noted for itself whether the directory was kept. If a run with an overlay found no descriptor for its pipe, the builder made a new directory, but the supervisor never heard of that run and left the old one mounted.

**Fix.** The builder numbers the directories that it makes in a cell, and each request names one. The mount stays only for the same number. Dropping the cell after that one error would have left every other way of falling out of step.

**Test.** `TestARunThatLackedDescriptorsTakesNoInputsFromTheNext` fails without the fix.
