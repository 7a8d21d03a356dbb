# An input that was larger than the builder's disk gave `builder_lost`

**Found by** a tester of the limits.

**How it showed.** The builder called itself sick again and again, and other builds waited.

**Cause.** A full disk always counted as the builder's fault.

**Fix.** Before it fetches, a builder compares the distinct files of the inputs and the image with its whole disk. The `limit_exceeded` is of the kind that earns another try, so a builder with a larger disk gets the step.
`TestAnInputLargerThanTheBuildersDiskExceedsALimit` and `TestAnInputLargerThanOneBuildersDiskGoesToAnother` show it.

**Cost.** One `statfs` for a step with over 8 MiB of inputs. Inputs that fit the disk but not its free room are still the builder's fault, since that room may come back.

**What failed.** At first only the builders that worked at that moment counted. A tester of the queue saw the step fail within a second while the large one restarted. The refusal now has the disk's size, and the step needs a larger one, [as with memory](larger-builder-overlooked.md): `TestLargeInputsWaitForABuilderWhoseDiskMayHoldThem`. A disk counts as ample until it has refused, so such a step waits 60 s if any builder left within 15 minutes.
