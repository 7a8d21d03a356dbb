# A translated edge that varies with no sign fails once its outputs are collected

Open.

**Found by.** An audit of the manual's limits.

**How it shows.** An edge writes the date into a file. After the retention time, the build fails as `nondeterministic`, until the step is quarantined.

**Cause.** A step either is compared by `--check` and must repeat for ever, or neither. The translation chooses the second only for [edges that are known to vary](translation-after-retention.md).
Choosing it for all would leave `--check` nothing to find.

**Left to try.** A third kind of step, which `--check` compares, and whose entry lapses once its outputs are gone. That changes commands and entries, so it needs a new protocol.

**Test.** `TestTranslatedEdgeThatVariesBuildsOnceCollected`, expected to fail.
