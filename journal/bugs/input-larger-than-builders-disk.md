# An input that was larger than the builder's disk gave `builder_lost`

**Found by** a tester of the limits.

**How it showed.** The builder called itself sick again and again, and other builds waited.

**Cause.** A full disk always counted as the builder's fault.

**Fix.** Before it fetches, a builder compares the distinct files of the inputs and the image with its whole disk. The `limit_exceeded` is of the kind that earns another try, so a builder with a larger disk gets the step.
`TestAnInputLargerThanTheBuildersDiskExceedsALimit` and `TestAnInputLargerThanOneBuildersDiskGoesToAnother` show it.

**Cost.** One `statfs` for a step with over 8 MiB of inputs. Inputs that fit the disk but not its free room are still the builder's fault, since that room may come back.

**Open.** A tester of the queue found that the fix counts only the builders that work at that moment. While the one with the large disk restarts or is slow, the step fails within a second, where 0.8 built it. No fix for that was tried, and it has no marked test yet.
