# Clients and builders called a revoked node

**How it showed.** A connection with a user's settings got an answer from a cache node whose name was revoked.

**Found by.** A review of the revocations.

**Cause.** Only servers heard of revocations. A command began its uploads by its file's list, which may have a removed member for ever, before a scheduler had told it the present one. A site's cache is in no list, so it was called whatever became of its name.

**Fix.** A client, builder or gateway makes no call to a cache before a scheduler's first word. That has the list, and any revocation of the caller's site. From then on each call is checked, on open connections too, and a node that was removed or revoked counts as down.

**What has no fix.** A process that hears no scheduler within 2 s of its start goes by its file, until it hears one. It sees the same whether the schedulers are down and the node is sound, or the node is revoked and the schedulers are out of reach. In the first case its reads must work.

**Cost.** A command's first call to the cache waits for about one round trip to the nearest scheduler, or for 2 s if all are silent.

**Tests.** `TestAnOutdatedFileLeadsToNoNodeThatWasShutOut`. `TestAClientCallsNoRevokedNode` has a caller that asks no scheduler, and is marked as a limit.
