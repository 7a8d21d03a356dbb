# Kept slots that never yielded

**How it showed.** One user ran a long step on each of two builders, and had both kept for wide steps. Six of eight slots idled while a user who held none waited.

**The fix.** A kept slot that is free goes to a user who holds fewer than the wide step's user runs on. Once that user runs on the fewest, nobody can take its slots, so the wide step still starts.

**Test.** `TestSlotsKeptForAWideStepYieldToAUserWhoHoldsFewer`.

**Cost.** A wide step may also have to wait for the steps that borrowed its slots.
