# `steps` of a failed build waited for a dead cache node

**How it showed.** In a run with losses of power, `quarry steps` of a failed build took 43 s, and returned 1 s after the one dead cache node of three did. Other builds succeeded meanwhile.

**Cause.** Such a listing [stamps what it lists](listed-but-not-kept.md). Some of that had been collected. The two living nodes had restarted beside the dead one, so neither was intact, and their noes proved nothing.
A build presumes a loss there. The listing had no presumption, and waited for proof for up to 60 s. The first guess, that `lost_outputs` had brought the wait, was wrong: the last release waits as long.

**Fix.** The stamping presumes. If it had to, the list names no loss and is not stored, so the next listing looks again. The client's own question then goes unanswered, and it warns after 5 s.
`TestAListingNeitherWaitsForADeadNodeNorCallsLostWhatThatMayHave` shows it.

**Rejected.** Naming presumed losses: the stored list would keep them for good. Presuming in the evaluation too: the list would be short, and [grow later](steps-grow-later.md).

**If the evaluation itself needs such a blob**, as a directory that is selected from, the client gave up after 60 s, just before the leader would, and blamed the leader.

**A wrong turn.** The first answer was to name the dead node after those 60 s, to replace the marked test, and to state that as a limit. The reason given was that no right list exists without the node.
But one dead node and a restart of the others are within the promise. The list was wrong only if one of those others had lost data, and nothing asked whether it had.

**Second fix.** Nodes now say that they have [restarted unharmed](lapse-beside-a-restart.md). Once the silent node counts as dead, a listing takes their word, goes around the blob, and is stored like any such list.
It does not wait 60 s first, as a lapse does, because being wrong costs only a short list of a build that did not succeed. Pins never take that word.
`TestAListingThatNeedsADeadNodeDoesNotWaitItOut` is back, and now demands exit 0 and the same list after the node's return.
If a disk is lost as well, the command names the dead node after 60 s: `TestAListingBesideADeadNodeAndALostDiskSaysSo`.

**What was left.** A directory that lacked only something below its top was [listed without a warning](unproved-listing.md).
