# Schedulers and cache nodes were ready while they refused every connection

Found by a developer, and by a tester of the operator's tools, by reading.

**How it showed.** `/ready` gave 200 on a node that had run out of descriptors.

**Cause.** The check had been added to the gateway alone.

**Fix.** The monitor makes it, for every role.

**Cost.** None.

**Test.** `TestANodeWithNoRoomIsNotReady`, which is the gateway's test, moved with the check.
