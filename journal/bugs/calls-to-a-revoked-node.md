# Clients and builders called a revoked node

**How it showed.** A connection with a user's settings got an answer from a cache node whose name was revoked.

**Found by.** A review of the revocations.

**Cause.** Only servers heard of revocations. A command began its uploads by its file's list, which may have a removed member for ever, before a scheduler had told it the present one. A site's cache is in no list, so it was called whatever became of its name.

**Fix.** A client, builder or gateway makes no call to a cache before a scheduler's first word. That has the list, and any revocation of the caller's site. From then on each call is checked, on open connections too, and a node that was removed or revoked counts as down.

**A wrong proof.** The first fix went by the file if no scheduler had spoken within 2 s, and called that unavoidable, since reads had to work without schedulers. A second reader found no promise that says so.

**Cost.** A command's first call to the cache waits for about one round trip to the nearest scheduler. While every scheduler is down, `cat` exits with 69, where it used to work. One scheduler is enough, with or without a leader.

**Tests.** `TestAnOutdatedFileLeadsToNoNodeThatWasShutOut` and `TestAClientCallsNoRevokedNode`. The second used to dial by itself, below any fix, and now runs a command.
