# A revoked user's stream went on at a gateway

**How it showed.** An upload that began before a revocation was confirmed 20 s after it.

**Found by.** A tester of changes to a running cluster.

**Cause.** A gateway judged a caller only when a stream began.

**Fix.** It checks the revocations at every message, in both directions.

**Cost.** An open stream now pauses while there is no leader, as a new call does.

**Test.** `TestARevocationEndsAnOpenUpload`.
