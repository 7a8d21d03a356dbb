# A flipped bit in a version kept a node from starting

**How it showed.** In a recorded check with rot, the version in a data directory's mark went from 1 to 3. The node then exited at each start, and said that a later release had written it.

**Cause.** The checksums of the mark, the list of members and the revocations leave out the version.

**A fix that failed.** A file whose checksum was right by version 1's rule counted as damaged. But rot seldom flips only one bit, and the recorded check soon hit the version and another field together.

**Fix.** A file with a string as long as version 1's checksum is of version 1, since flipped bits change no length. So a later version must spell its checksum with another length.

**Tests.** `TestRotInAVersionDoesNotPassForALaterRelease`, `TestNorDoesRotInAVersionAndElsewhere`, and `TestANodeRefusesTheListsOfALaterRelease` for the other side.
