# `quarry up` never got ready after a revocation

**How it showed.** Another admin had revoked a local cluster's builder, or the admin in its `client.json`. The next `quarry up` did not get ready.

**Cause.** `up` issues those credentials anew at each start, but knew only of revocations that were made from its own directory. So the new ones were void too.

**Fix.** It takes the revocations from its nodes' directories, as it does the list of members. Copies of the old files stay shut out.

**Test.** `TestUpResumesAfterItsOwnAdminAndBuilderWereRevoked`.

**Cost.** None.
