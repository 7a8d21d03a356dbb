# `steps` of a failed build waited for a dead cache node

**How it showed.** In a run with losses of power, `quarry steps` of a failed build took 43 s, and returned 1 s after the one dead cache node of three did. Other builds succeeded meanwhile.

**Cause.** Such a listing [stamps what it lists](listed-but-not-kept.md). Some of that had been collected. The two living nodes had restarted beside the dead one, so neither was intact, and their noes proved nothing.
A build presumes a loss there. The listing had no presumption, and waited for proof for up to 60 s. The first guess, that `lost_outputs` had brought the wait, was wrong: the last release waits as long.

**Fix.** The stamping presumes. If it had to, the list names no loss and is not stored, so the next listing looks again. The client's own question then goes unanswered, and it warns after 5 s.
`TestAListingNeitherWaitsForADeadNodeNorCallsLostWhatThatMayHave` shows it.

**Rejected.** Naming presumed losses: the stored list would keep them for good. Presuming in the evaluation too: the list would be short, and [grow later](steps-grow-later.md).

**Open.** A listing still waits if the evaluation itself needs a blob that only the silent node may have, such as a directory that is selected from.
The client gives up after 60 s, just before the leader would, and blames the leader: `TestAListingThatNeedsADeadNodeDoesNotWaitItOut`. A plain deadline would also end a slow fetch that is getting on.

**Limit.** Until the node is back, a directory that lacks only something below its top is listed without a warning.
