# Hundreds of builds left a crippled follower too slowly

**Found by** a reader of the fix for [moves that fed an overload](moves-feed-the-collapse.md). No release had it.

**How it showed.** By the code, 300 builds needed 15 s to leave a follower with a faulty link, if the two other schedulers had two processors each. Such a link may add 5 s.

**Cause.** They were passed on only at a tick, one for every two processors, and only to a scheduler with an idle processor that was not on probation.

**Fix.** They are passed on in every turn of the leader's loop, so a taker gets the next as soon as it has started one. It must have no trouble, no overdue line, and half of its memory free.

**Cost.** New builds share the taker's processors with them meanwhile.

**Test.** `TestHundredsOfBuildsLeaveACrippledFollowerAsFastAsAnotherStartsThem` counts ticks. It was not timed on a real link.
