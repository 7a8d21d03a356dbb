# Questions did not count against `memory_bytes`

**Found by** a tester of the limits.

**How it showed.** Eight questions about large builds took a leader to over three times that.

**Cause.** Each had a whole build's room, and was charged nothing. A view that was kept afterwards also weighed nothing for the results and first pages that its build had made.

**Fix.** Questions, pins and stamping ahead occupy the builds' memory. Those above a thirty-second of it go one at a time, and only while there is room. The others let go of what they hold, wait in line, and start again.
A kept view weighs all that it keeps alive. One that outweighs its cache stays only until the next such, or until builds need the room.
`TestAQuestionCountsAgainstTheSchedulersMemory`, `TestHeavyQuestionsTakeTurnsAndWaitWithoutMemory` and `TestOneOversizedViewServesACrowd` show it.

**Cost.** A heavy question may wait for another, and may evict resting builds, which are then evaluated again.

**What failed.** At first no view that outweighed its cache was kept. When 150 clients with `--events` heard of one large build's end, some then took over a minute to exit.
