# A fork must not cost a vote

## The problem

In 102,000 seeds of `TestStormsOfMovingPartitions`, ten runs had builds that never ended, though a majority of the schedulers was connected. All ten went the same way.

1. A leader commits an entry, and tells no client of it. A scheduler that acknowledged it is rolled back with no sign, and helps to elect a leader that lacks it. The protocol allows this.
2. A scheduler with a sound disk has applied that entry. It meets the new leader, sets its store aside as a fork, and starts again with an empty one, which is in doubt.
3. Only a commit by the others can admit it. A minority is down, so the others are too few, and it waits for ever.

My first guess was that the storm had lost more disks than the bounds allow. It had not: the product itself emptied one more. In two runs it emptied two.

## Options

Only the last was built.

| option | |
| --- | --- |
| Have the storm count a forked scheduler as lost | It hides a broken promise, since nothing happened to that disk. |
| Empty the store, but remember its term and last entry, and vote by those | It needs a new stored state, which is neither in doubt nor above it. |
| **Keep the store until its replacement has arrived** | Chosen. |

The scheduler ignores that leader's appends, and says in its standing that it has forked. The leader offers a checkpoint, and installing one already kept a forked store.
Until then the scheduler is a follower whose appends are lost, which Raft allows. So no rule on doubt changes, and no timeout is involved.

## Results

The ten seeds pass, and are kept as `TestStormsThatNeedAForkedScheduler`. Any change can lead a seed elsewhere, so `TestForkedSchedulerKeepsItsVote` stages the case too. Both fail without the change.
Another 13,000 seeds of this storm and 1,500 of the ordinary one broke no rule. That is too few to show that a hang of one in 10,000 is gone.

The alarm now comes when the checkpoint is installed, and not when the fork is first seen.

A fork that nobody noticed, after a second founding, is in [founding.md](founding.md).
