# Each waiting client cost the leader memory for every waiting step

**Found by** a tester of the limits.

**How it showed.** 150 clients of one large build took a leader to 2.5 GiB.

**Cause.** Each follower of events had its own copy of the wants.

**Fix.** The recording has one for all. `TestFollowersDoNotEachHoldTheWaitingSteps` shows it.

**Cost.** A build's followers share a lock.
