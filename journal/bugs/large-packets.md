# A leader whose large packets were dropped kept its place

**How it showed.** The leader's links to both followers dropped packets of over 1,400 bytes. Heartbeats passed, entries did not, and no build ended.

**Cause.** A leader counted a follower as reached if it heard from it.

**Fix.** It now also needs the connection that carries entries to work. That is stuck if it is down, if TCP has sent one packet three times in vain, or if it has just had to be opened again while the other connection stayed up.
The leader then has no quorum, and gives way as it does for any other reason. A time limit on commits was not used, since on a link that is only slow it would depose every leader in turn.

**Wrong guess.** The first two signs were enough with real packets. Behind the tests' proxy TCP sees nothing wrong and the small handshake passes, so the test still failed. Hence the third.

**Test.** `TestLeaderWhoseLargePacketsAreLostGivesWay`, which takes about 13 s.

**Cost.** One system call for each peer, ten times a second.
