# Open: a step depends on the clock, on chance or on the machine

**How it shows.** A step writes the date or random bytes into its output. Its first result is recorded and serves every later build, though another run would give another.

**Why it has no fix.** Such a step has no one right answer. Its causes [cannot be made equal, put into the identity or noticed](../what-authors-vouch-for.md). `--check` finds the steps that differ in a second run.

**Test.** `TestAResultDoesNotDependOnChance` is marked.
