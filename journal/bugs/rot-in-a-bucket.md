# A hit reports an object that has rotted in the bucket

**How it shows.** An object changes in the bucket. The next build that needs only its digest succeeds, and its output then cannot be fetched.

**Why it has no fix.** The bucket has the only copy, and tells nobody of rot. Only reading every byte at every hit would notice, and rot can follow that read too. Cache nodes with disks have three copies, and read them over and over.

**What holds.** Every read is checked against its digest, so nobody gets wrong bytes. The failed read marks the object as bad, and the next build makes it again.

**Tests.** `TestRotInTheBucketGivesNoWrongBytesAndTheNextBuildMendsIt`. `TestAHitReportsNoObjectThatHasRottedInTheBucket` is marked as a limit.
