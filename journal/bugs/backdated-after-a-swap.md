# After a swap, ninja misses a source that gets another time in the past

**How it showed.** In seed 444999 of the differential test, real ninja skipped a link after Quarry, and made it again after itself.

**Cause.** Ninja's log [gets the time of a swap](killed-after-a-swap.md). Ninja itself logs a link with its target's time, which may be far older. A source whose new time lies between the two is then not due.

**Fix.** Once the state with the swap's record is saved, the log gets the output's own time.

**Test.** `rules/backdated_source_after_a_swap`.
