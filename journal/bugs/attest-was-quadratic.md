# `attest` was quadratic where recipes share the names of steps

**Found by.** A tester of the clients' fixes. No release had it.

**How it showed.** 7,000 such steps took 28 s.

**Cause.** An ambiguous name was asked about again by its id, which lists every step.

**Fix.** The question has both. `TestOneQuestionFindsEachOfTwoStepsWithOneName` shows it.

**Cost.** None. Under a leader of 0.8 it is still slow.
