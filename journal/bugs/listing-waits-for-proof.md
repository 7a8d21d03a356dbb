# `steps` of a failed build waited for a dead cache node

**How it showed.** In a run with losses of power, `quarry steps` of a failed build took 43 s, and returned 1 s after the one dead cache node of three did. Other builds succeeded meanwhile.

**Cause.** Such a listing [stamps what it lists](listed-but-not-kept.md). Some of that had been collected. The two living nodes had restarted beside the dead one, so neither was intact, and their noes proved nothing.
A build presumes a loss there. The listing had no presumption, and waited for proof for up to 60 s. The first guess, that `lost_outputs` had brought the wait, was wrong: the last release waits as long.

**Fix.** The stamping presumes. If it had to, the list names no loss and is not stored, so the next listing looks again. The client's own question then goes unanswered, and it warns after 5 s.
`TestAListingNeitherWaitsForADeadNodeNorCallsLostWhatThatMayHave` shows it.

**Rejected.** Naming presumed losses: the stored list would keep them for good. Presuming in the evaluation too: the list would be short, and [grow later](steps-grow-later.md).

**If the evaluation itself needs such a blob**, as a directory that is selected from, no right list exists without the node. The client gave up after 60 s, just before the leader would, and blamed the leader.
Now a question's fetch presumes while a node is dead, and turns a presumed miss into an error that says so. The dashboard shows that at once. A command asks again for 60 s, as it does when no cache node answers, and then names the cause.

The marked test demanded an end before those 60 s. That was wrong: it would fail a listing that a node's return in a few seconds lets succeed.
`TestAListingThatNeedsADeadNodeSaysSo` demands the right blame instead, and an answer once the node is back.

**Limit.** Until the node is back, a directory that lacks only something below its top is listed without a warning.
