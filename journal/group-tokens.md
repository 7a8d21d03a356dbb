# One token for a scaling group

A token worked once, for one name. A cloud's scaling group starts machines from one template, with nobody there to print a token for each.

| option | what it costs |
| --- | --- |
| Put an admin's credential in the template | Every spot machine could then revoke users and quarantine entries. |
| Put one builder's credential in it | All machines have one name, and displace each other at the leader. |
| A reusable token, with each use in the ledger | One record for ever for each machine: 20,000 came and went in one trial. |
| A reusable token that records nothing | The ledger cannot list who joined with it. |

We took the last. What the list would be for, shutting all of them out after a leak, is done by the certificate: it names its group and carries the group's generation, so one revocation voids the token and every credential made from it, renewed ones too.

A certificate has one generation, and a member of a group has two names that can be revoked. In place of a second number, a name that was ever revoked is closed to groups. Names there are disposable.

The holder of the token can take any name in the group, but [not that of a builder outside it](bugs/group-takes-a-name.md). Only builders join as a group, since schedulers and cache nodes are members that the cluster counts.
