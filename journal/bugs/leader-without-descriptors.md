# A scheduler that has no descriptors left goes on leading

**Open.** Found by a tester of overload.

**How it shows.** Under a low hard limit, waiting clients use up a scheduler's descriptors, and nobody can submit or cancel. The shipped units set a high limit. `TestWaitingClientsLeaveTheLeaderADescriptor` shows it.

**Cause.** It accepts connections without a bound, and Raft's open ones keep it in office.

**To try.** Keep a reserve for nodes and short calls, refuse others with a retry-after, and hand over the lead. No fix was tried.
