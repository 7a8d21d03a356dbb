# One stalled answer of a bucket failed a build

**How it showed.** SeaweedFS now and then sends the header for a rotten object, and nothing more. About a third of the builds that had to make such an output again failed with `cache_unavailable`. One stalled listing of [the notes of rot](one-nodes-finding-of-rot.md) held up every user for a minute.

**Found by.** A tester of the cache's fixes. 0.8 has the first, and those notes caused the second.

**Cause.** Nothing limited a request but its caller. All callers waited for one listing.

**Fix.** A read that is silent for 10 s counts as broken off, and is made again. Callers share a listing only within one second.

**Cost.** A bucket that takes over 10 s to begin each answer cannot be read. It already counted as down.

**Tests.** `TestAReadThatStallsIsMadeAgain` and `TestAStalledListingOfNotesHoldsUpNoLaterOne`.
