# A rotten object in the bucket was never replaced

**How it showed.** After a failed checksum, SeaweedFS answers a read with 200 and no body. Builds succeeded, and their output could not be fetched.

**Cause.** An answer that was cut short was taken for trouble on the way, however often it came.

**Fix.** One that breaks off at the same byte four times in a row marks the object as bad, so a build makes it again. `TestAnObjectThatTheBucketCannotReadIsReplaced` shows it.

**Cost.** It [took an outage for a loss](outage-taken-for-loss.md), until unreadable became an answer of its own.
