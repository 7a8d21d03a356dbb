# A revoked cache node became a member

**How it showed.** A name was revoked while `add-cache` waited for it. A node with that file was then listed, and made a witness.

**Found by.** A tester of changes to a running cluster.

**Cause.** Revocations were checked for callers, and here the leader calls.

**Fix.** The leader checks the certificate that answered its probe, as it makes the new list. A listed member cannot be revoked, so that is where the leader meets a revoked one.

**Cost.** None.

**Test.** `TestARevokedCacheNodeBecomesNoMember`.
