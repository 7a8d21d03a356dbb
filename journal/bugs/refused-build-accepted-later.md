# A build that was refused with exit 75 was accepted afterwards

**How it showed.** A link was cut just before a submission. The client went round through a follower, was refused, and exited. When the link healed, the first request arrived and was accepted. It took its key, and superseded the user's newer build.

**Found by.** A tester of the record.

**Cause.** The refusal of the second copy said nothing about the first.

**Fix.** The leader [turns away a copy that a later one has overtaken](../late-copies.md), whatever it answered to that. A copy is for one term, and never for an earlier term than the copy before it. So no other leader can accept it either.

**Test.** `TestARefusedBuildIsNotAcceptedLater`.

**Cost.** None in round trips, unless another build of the same `--supersede` group has just been submitted.
