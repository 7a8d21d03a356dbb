# Partly open: one machine's clock locked users out

**How it showed.** A scheduler's machine was two years ahead, and an admin ran a command there. Other users' commands then hung until that clock was right.

**Found by.** A tester of the operator's tools.

**Cause.** A user's renewal is [dated by the middle one of three clocks](../credentials.md), and nodes take that date as proof. Here the user's clock and the signer's were the same. The scheduler then held every other credential to have expired.

**Fix.** A user asks all schedulers at once, and of the first two certificates keeps the one with the earlier date. The other is never shown, so it proves nothing.

**What failed.** Asking one after another. A command ends its renewal 1 s after its own work, so a paused scheduler kept the right one from being asked. A tester of the fix saw the wrong date in 7 of 24 renewals.

**What is left.** It can still happen if only that scheduler answers in time, or if two schedulers and a user are all ahead.
Then two of the clocks at hand agree, and the user cannot tell that from time having passed. Refusing to renew at one scheduler would mend the first case, but a user who reaches only one could then not renew. That was not tried.
`TestAWrongClockDoesNotDateARenewalWhileNoOtherSchedulerAnswers` is expected to fail.

**Cost.** A signature from each scheduler for a renewal, and up to 1 s at the end of that command if only one answers. Unmeasured.

**Tests.** `TestOneSchedulersClockDoesNotDateAUsersRenewal` and `TestAPausedSchedulerKeepsNoOtherFromBeingAsked`.
