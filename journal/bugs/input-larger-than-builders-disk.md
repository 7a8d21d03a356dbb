# An input that is larger than the builder's disk gives `builder_lost`

**Open.** Found by a tester of the limits.

**How it shows.** The builder calls itself sick again and again. `TestAnInputLargerThanTheBuildersDiskExceedsALimit` shows it.

**Cause.** A full disk always counts as the builder's fault.

**To try.** Compare the inputs with the disk before fetching. No fix was tried.
