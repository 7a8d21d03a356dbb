# A scheduler that had no descriptors left went on leading

**How it showed.** Under a hard limit of 128, 140 waiting clients used up a scheduler's descriptors, and nobody could submit or cancel. The shipped units set a high limit.

**Found by.** A tester of overload.

**Cause.** It accepted connections without a bound, and Raft's open ones kept it in office. Cache nodes did the same, and every command connects to each.

**Fix.** A scheduler, cache node or site's cache divides its limit into eighths:

| in use | what it does |
| --- | --- |
| over five | It closes the newest of the users' connections that only wait. A scheduler first says why, and the command then asks it only every 1 to 16 s. |
| over six | It takes no more builders, and `status` says so. |
| over seven | It takes nobody, so the rest stays for its own files. A leader that cannot get below that in 5 s gives way. |

It counts `/proc/self/fd`, and only if the limit is within reach. A budget of connections would have to guess what the store needs.

**What failed.** At first nothing ended such a rest. A tester of the fix saw one `build --cancel-on-exit` in eight miss its 10 s for the cancellation. Any new call now ends it: `TestANewCallEndsARestAndALongWaitDoesNot`.

**Rejected.** Ending the wait with exit code 75. For `build` that code says that nothing was recorded, and a user expects `wait` to outlast trouble.

**Cost.** A command that was sent away hears of its build's end up to 16 s late. One of 0.8 comes back within a second, so many of those still make newcomers queue.

**Tests.** `TestWaitingClientsLeaveTheLeaderADescriptor`, which took a wait's exit for the refusal, and now takes its message. `TestMoreWaitsThanAnyNodeHasDescriptorsAllGetTheirOutputs` and `TestALeaderWithoutADescriptorGivesWay`.
