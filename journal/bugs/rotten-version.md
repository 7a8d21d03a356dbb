# A flipped bit in a version kept a node from starting

**How it showed.** In a recorded check with rot, the version in a data directory's mark went from 1 to 3. The node then exited at each start, and said that a later release had written it.

**Cause.** The checksums of the mark, the list of members and the revocations leave out the version.

**Fix.** A file whose checksum is right by version 1's rule is of version 1, and counts as damaged. So a later version's checksum must cover its version.

**Tests.** `TestRotInAVersionDoesNotPassForALaterRelease`, and `TestANodeRefusesTheListsOfALaterRelease` for the other side.
