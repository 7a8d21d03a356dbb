# Link targets that nothing counted

**How it showed.** A recipe of 9 MB, whose 64 steps each took one link with a target of 4,000 bytes at 8,000 paths, ran each leader out of memory.

**The cause.** An evaluator shares one string among all those inputs, so nothing counted it. But each want that crossed to the leader, each lease and each merged directory had a copy for every path.

**The fix.** A task's weight counts its targets, and so does a merge's limit. A list on its way into a message holds each target once. One step's texts may take 128 MiB.
Hints and audits carry the same inputs, so they have totals too. The [leader's allowance](leader-allowance.md) bounds the sum.

**Tests.** `TestAStepWithTooManyLinkTargetsFails`, `TestLinkTargetsCountAgainstAMergesLimit` and `TestAListHoldsALinksTargetOnce`. The totals of hints and audits have none.

**Cost.** One pass over each new task's inputs. Not measured.

**The builder's share.** It then made and removed each long link anew for every step. It should have [kept its copies](../kept-copies.md), but took the flag that ext4 sets on a directory of several blocks for a change by the step.
It now ignores that flag, since the directory's size is compared anyway. On two cores, 1,500 steps of 500 such links take 25 s with the cluster's start, where they took 68 s, and 2 minutes on a busier machine.
`TestCopiesInADirectoryOfSeveralBlocksAreKept` shows it. A builder that cannot keep copies still makes them for each step.
