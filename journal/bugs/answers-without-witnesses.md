# The two guards of the one exception

**How it showed.** A leader had reached no witness for 10 s, and showed an entry that only it and one follower had. That follower's disk was rolled back unseen.

1. With the witnesses back in reach, it elected a new leader within seconds, and the entry changed. The manual allows that only after 50 s.
2. When the old leader came back after a kill, it took the new history without an alarm.

**Causes.** The witnesses stood in for a silent scheduler at once, though they cannot know what was told while they were out of reach.
And the applied index was not synced, so to the old leader the entry was one that Raft may replace.

**Fix.** The witnesses stand in at once only for a disk that cannot have been rolled back: its machine has a bookmark that was left after it had joined, and it reaches that. Any other disk first looks around for 50 s.
A leader syncs what it has applied before it tells a client.

Never showing an entry without the witnesses would not have been enough: a build must end without them, and its result shows the same outputs.

**Tests.** `TestWitnessesThatMissedAnAnswerCutNoWaitShort` and `TestLeaderThatLostPowerAfterAnAnswerNoticesAFork`. The model's `DESERTED` run holds, and forks with `EARLY_FENCE`.

**Cost.** If a scheduler's machine reboots while another is away, and the rest have no leader, there is none for 50 s. That took about a second. A restart of the process alone is as quick as before, unless it also loses `/dev/shm`, as in a new container.
An answer takes one more pair of syncs on the leader, shared by all that wait. That is not measured.

**Since then.** A bookmark misled if its scheduler had run on another machine in between. So [every restart now looks around](moved-scheduler.md), and the shortcut is gone.
