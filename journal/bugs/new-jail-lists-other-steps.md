# A new jail's watchers could take other steps' processes for its own

**Found by** a second reader of [the fix for timeouts](timeout-ends-other-steps.md), in the code. It was not seen in a run.

**Cause.** A jail is handed out, and cued, while its init may still be setting up. Until init has mounted its own `/proc`, the one below its root is the supervisor's, which lists all of that builder's steps. The first fix checked that in one place. Five more read the same path:

| reader | what it could have done meanwhile |
| --- | --- |
| the lowering of a repeat | given the lowest priority to other steps' sessions |
| the search for waiting threads, and that for idle times | charged the run with other steps' waits |
| the search for swarms | counted the builder's busy threads twice, and so seen an overload |
| the question which files a run has open | found another step's |

The watchdog and the census, which we had suspected, list the step's own `/proc`, and that is absent until it is the right one.

The first fix had a hole too. If init had mounted `/proc` but not yet started the step, the signal counted as sent. The step then started, never heard of its timeout, and ran until it was killed 5 s later.

**Fix.** Init binds its `/proc` to a directory that is empty for the supervisor, and all readers go there (`jailOf`). So the check is gone. The signal counts as sent only once some process has got it.

**Cost.** One more mount for each jail, which serves many steps.

**Tests.** `TestAJailThatIsNotYetFurnishedListsNoProcess` and `TestAStepThatIsAskedToEndBeforeItsStartGetsItsSignalLater`. Neither needs a race.
