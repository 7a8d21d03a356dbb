# A gateway confirmed what the cache was about to collect

**How it showed.** The cache nodes were cut off from the schedulers for two retention times. A gateway went on giving hits and taking uploads, and their files were gone a second after the partition healed.
An upload could also be confirmed with one copy, if a node lost its disk in the middle.

**Found by.** A tester of the connectors, and for the single copy a reviewer.

**Cause.** The ledger refuses a receipt of an old period or incarnation. A gateway dropped its receipts.

**Fix.** A gateway reaches the cache only through a type that has the leader vouch for the receipts of each upload and stamp, and repeats the call for up to 60 s.
Every result passes through it before it is told, also that of a failed action or of Go's cache. A leader of 0.8 vouches for no gateway, so this holds from the first term of a later one.

**Rejected.** The period in the outlook. That would be a second copy of the ledger's rule, and up to 800 ms behind a node's restart.

**Tests.** `TestNothingIsConfirmedOnStaleReceipts` and `TestCacheNodesThatDoNotHearTheLeaderConfirmNothing`.

**Cost.** One call to the leader for each joined round of uploads or stamps; unmeasured.
