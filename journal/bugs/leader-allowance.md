# A storm of wants that overfilled the leader

**How it showed.** Sixty accepted builds became ready at once on five schedulers, and the leader grew to nearly twice its bound.

**The cause.** Each shard capped its own wants at a third of its memory, and the leader held those of all. The cap also let every build have a number of wants, whatever they weighed, and was asked only between batches.

**The fix.** The leader divides its memory for steps among the schedulers, and tells each its allowance. A shard sends a want only while the build holds less of that than is left, so large builds leave room for a newcomer.
A task that many builds share is paid for once. The rest wait in the shard, and the evaluation stops adding to them.

**Tests.** `TestWantsWaitForRoomOnTheLeader`. Hints and audits carry the same inputs as wants: `TestABuildsHintsAndAuditsHaveATotal` and `TestWaitingAuditsHaveATotal`.

**Cost.** A build alone can have half of one allowance in line: about 680 MiB with three schedulers of the default size. Admission also refuses sooner, since it reckons with the allowance. Speed was not measured.
