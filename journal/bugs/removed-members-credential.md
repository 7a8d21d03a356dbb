# A removed member's credential went on working

**How it showed.** It could still be renewed, unless the operator also ran `revoke`. And `revoke` confirmed a misspelt name.

**Found by.** A review of the limits in the manual and the journal.

**Cause.** Nodes did not look at the removed names, and nothing expires between nodes, since a cluster must outlast any clock.

**Fix.** A node refuses a removed member every call, and every message of an open one, but for the four methods by which it learns of its removal. Without those it would not exit, and removed schedulers could take the silence for an outage.
`revoke` says so if the leader knows the name from no caller, token, builder, former member or build. It revokes it anyway, since files can be issued without the cluster.

**Cost.** `revoke` may search the builds for a second.

**Test.** `TestARemovedMembersCredentialStopsWorking` and `TestRevokeSaysThatItKnowsOfNoSuchName`.
