# One machine's clock locked users out

**How it showed.** A scheduler's machine was two years ahead, and an admin ran a command there. Other users' commands then hung until that clock was right.

**Found by.** A tester of the operator's tools.

**Cause.** A user's renewal is [dated by the middle one of three clocks](../credentials.md), and nodes take that date as proof. Here the user's clock and the signer's were the same. The scheduler then held every other credential to have expired.

**Fix.** A user asks all schedulers at once, and of the first majority's certificates keeps the one with the earliest date. The others are never shown, so they prove nothing.
If no majority answers, it asks one of them again, and gives 1970 as its own time. The middle of the three clocks is then at most the scheduler's proven time, so that renewal proves nothing new. No message changed.

**What failed.** Asking one after another. A command ends its renewal 1 s after its own work, so a paused scheduler kept the right one from being asked. A tester of the fix saw the wrong date in 7 of 24 renewals.

**Rejected.** Refusing to renew without a majority: a user who can reach only one scheduler would expire. Refusing a date that is ahead of the user's clock: that clock is the wrong one.

**A second fix.** That left a user and a majority of the schedulers that are all ahead, such as a lone scheduler on the user's machine, and `add-user` on a scheduler's machine. Now a caller whose own clock finds its credential valid is refused only once [its lifetime has been counted](expired-nodes.md) too.
So no wrong clocks lock out anybody else. `TestAClockThatAnAdminAndTheOnlySchedulerShareShutsNobodyOut` shows it. The price is that a caller who lies about the date, or Bazel, gains the time for which all nodes were stopped.

**What has no fix.** That user's own credential is dated ahead, and so lasts longer. Those machines hold the same as after a stop of that length, after which an earlier date would have expired at once.

**Cost.** A signature from each scheduler for a renewal. Without a majority, one more, and up to 1 s at the end of that command, or 3 s if the signer then stalls. The date may lag, so the next renewal comes sooner. Unmeasured.

**Tests.** `TestOneSchedulersClockDoesNotDateAUsersRenewal`, `TestAPausedSchedulerKeepsNoOtherFromBeingAsked` and `TestAWrongClockDoesNotDateARenewalWhileNoOtherSchedulerAnswers`.
Their signer used to ignore the user's time, which no scheduler does. It now takes the middle of three, with the user's clock as wrong as its own. The last test also demands that the renewal succeeds.
`TestAWrongClockDoesNotDateARenewalAtTheOnlyScheduler` is marked as a limit.
