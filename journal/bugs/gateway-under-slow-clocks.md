# A gateway has an expired certificate while every scheduler's clock is far behind

**How it shows.** All schedulers, or the only one, are over a week behind, and none has proof of a later date. Users refuse a gateway that starts then, or one that has run for a week since. It serves within 30 s of one clock being right.

**Found by.** The author of the [fix for one wrong clock](gateway-clocks.md).

**Cause.** A scheduler dates that certificate, which lasts a week since users hear of no revocation. Its proven time fell back at each restart, by up to four months, to the latest date in a credential that it had seen since.

**Fix.** A node now [keeps its proven time](expired-nodes.md) across restarts. It lags only by the time for which the scheduler was stopped since a user last renewed, or by more if its disk was lost too.

**Still open.** Every scheduler lags by over a week in that way, and its clock does too. It then holds just what it would after a short stop with a right clock. The gateway's clock cannot count, since a thief of its credential could state any date. A second reader points out that the witnesses' clocks could, unless they lag too. That has not been tried.

**Tests.** `TestANodeKnowsAfterARestartHowLongItRan`. `TestAGatewayServesWhileEverySchedulersClockIsBehind` is marked as a limit.
