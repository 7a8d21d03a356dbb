# One scheduler's `cache_unavailable` failed a sound build

**How it showed.** In two ways.

- The paths between the leader and the cache nodes dropped large packets. A `--check` build failed after 63 s, though the other schedulers were sound.
- A follower was cut off for 75 s, and its builds went on elsewhere. When the cut moved to the leader, 1 or 2 of 208 builds ended with the follower's old "no progress for 1m0s".

**Found by.** A tester of partitions.

**Cause.** The leader took one evaluation's giving up as the build's result. A stalled build is moved only once, and a check never. A new leader leaves builds with the schedulers that still hold them.

**The fix.** An evaluation says that it gave up. The leader begins the build afresh, on another scheduler if there is one, until as many have given up as make a majority. Progress starts that count again.
One is enough if the leader sees that the cache takes no writes, or has lost two nodes.
The first try lacked the last clause. `TestSilentHolderIsWaitedFor` then failed, since the second scheduler repeated three minutes of waiting for proof.

**Tests.** Those in `leader/givingup_test.go`, and `TestTheLeaderHearsThatAnEvaluationGaveUp`. With real processes, the check succeeded after 62 s, and none of the 208 builds failed.

**Cost.** With three schedulers, an outage that probes do not show, such as that of a bucket without cache nodes before it, takes twice as long to fail a build. A check that is moved repeats its reruns. Updates have one more field.
