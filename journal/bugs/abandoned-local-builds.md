# A killed `--local` build ran again in every later one

**How it showed.** The terminal of a `quarry build --local` was closed while a step hung. Each later command with `--local` started that step again, and waited for its slots.

**Found by.** A tester of the clients.

**Cause.** The local cluster keeps its builds, and nothing had cancelled this one.

**Fix.** Such commands take turns, so each first cancels the builds that it finds unfinished. `TestALocalBuildDoesNotWaitForThatOfAKilledCommand` shows it.

**Cost.** One more question at the start, not measured. Repeating the `--key` of a killed local build now gives that build as cancelled.
