# A wiped cache node left a claim that nobody owned

**How it showed.** After kills and wipes, the logs said "keeping folders for a copy of this cluster". A retention time's content was never collected.

**Found by.** The recorded check, and a tester of the store, before the release.

**Cause.** Peers learnt of a [claim](copies-collect-each-other.md) only by asking, once a second. A node could write one and lose its directory sooner, or while its peers were paused.

**Fix.** A node names its claim in each question to a peer, which notes that before it answers. Until one has answered, the node leaves its last claim in place, and writes the new one only if it must stamp.

**Tests.** `TestAWipedNodeLeavesNoClaimThoughNoPeerCouldAskIt` and `TestANodeThatHasMetNoPeerKeepsItsLastClaim`.

**Cost.** A field in `LocateRequest`. A restarted node collects nothing until it has met a peer.

**Rejected.** A prefix that all of a cluster's claims share. An original would then delete the claims of its stopped image.

**Limit.** A claim still stays if [all who knew it are lost](claims-of-lost-directories.md).
