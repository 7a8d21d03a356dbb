# Six ways to have no leader beside a connected majority

None of the fixes has a cost worth measuring, except that a change of the voters takes one more round trip. Each test failed before its fix, but for the last, which calls code that is new.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Of five schedulers one was down and one too full to catch up. A third restarted, and never got its vote back. | The leader counted the full one towards a majority that could admit the third, so that one waited for it. | Only synced followers count. | `TestRestartBesideAFollowerThatCannotCatchUp` |
| `overrule` brought no leader when a scheduler without a vote had the longest log. | The voters waited for a candidate with that log. | It refuses, and says how to copy the log to a voter. Fetching it unaided would need checkpoints from a node that does not lead. | `TestOverruleNamesANonVoterThatHasMore` |
| The same, if the longest log was of a scheduler that had answered and then died. Found by reading. | Its last answer still counted. | Only those in touch count. | `TestOverruleWaitsForNoLogThatHasGone` |
| `remove-scheduler` left two voters, one of which had died 100 ms earlier. | A peer that was heard in the last 600 ms counted as up. | Most of the remaining voters must answer a new question first. | `TestNoVoterIsRemovedBesideOneThatHasJustFallenSilent` |
| A scheduler that was once started on another cluster's directory never voted again. | It went on waiting for an entry that the other cluster's witnesses had told of. | That note is dropped when the cluster differs. | `TestStrayDiskLeavesNoEntryToWaitFor` |
| A scheduler whose disk hangs kept every message from its peers. Found by reading. | Its inbox had no bound. | Beyond 32 MiB their messages are dropped, which the protocol allows. | `TestInboxOfAStalledReplicaIsBounded` |
