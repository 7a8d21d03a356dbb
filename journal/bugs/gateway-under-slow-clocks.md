# A gateway has an expired certificate while every scheduler's clock is far behind

**How it shows.** All schedulers, or the only one, are over a week behind, and none has proof of a later date. Users refuse a gateway that starts then, or one that has run for a week since. It serves within 30 s of one clock being right.

**Found by.** The author of the [fix for one wrong clock](gateway-clocks.md).

**Cause.** A scheduler dates that certificate, which lasts a week since users hear of no revocation. Its proven time falls back at a restart, to the latest date in a credential that it has seen since.

**Why it is open.** The only other clock is the gateway's, and a thief of its credential could state any date. Keeping proven time across restarts would narrow it.

**Test.** `TestAGatewayServesWhileEverySchedulersClockIsBehind`, which is marked.
