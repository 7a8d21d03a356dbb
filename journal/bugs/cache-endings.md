# Three wrong endings around the cache

**A full cache** gave exit 69 after a minute, because the upload comes before the leader can refuse. The client now takes "full" from too many nodes as a refusal, with a retry-after of 30 s. Builders and schedulers still wait for room. `TestAFullCacheIsARefusal` shows it.

**A collected log** made `quarry ninja` exit with 69 beside a dead cache node, since it waited for proof that the log was gone. It now does without. `TestALogThatCannotBeProvedGoneIsDoneWithout` shows it.

**An upload that outlasts the retention time** was repeated without end, because only the pauses counted against the patience. If a repeat must send most of it again and is stale too, the client now exits with 69 and says why. `TestStaleUploadsAreRepeatedOnlyWhileThatCanHelp` shows it.

**Cost.** None.
