# Joining, revoking, renewing, and versions

The first release wrote every key on one machine, gave each certificate 30 years, and could shut one out only by founding the cluster
again. Its clock tests had also shown the price of dates in TLS: with the leader's clock before its certificate's start, commands waited 6 to 12 s
for another leader, and a node with such a clock would not start. Shorter lifetimes would make that worse. Options were weighed by reasoning, except where figures are given.

## Where the signing key lives

A key that never leaves its machine needs someone to sign it, and renewal without an operator needs that someone to be running.

| option | why not |
| --- | --- |
| Only in `authority.json`; the admin's command waits and signs | Renewal needs a person or another service, and a forgotten renewal stops the farm. Kept as `--offline-authority`, with 30 years. |
| An intermediate on the schedulers | The first plan. But the release's authorities have a path length of 0, so no existing cluster could have one. It would sign any role too, so it gains only once it can be replaced, with a list of trusted intermediates that reaches every client. |
| No signing: the ledger lists public keys | Clients would need every server's key before their first call. |
| The authority's key in the schedulers' files | Chosen. Whoever holds a scheduler can already run code on every builder and write any trace entry. |

The price: a stolen scheduler's file cannot be revoked, and the cluster must be founded again. The key is in no data directory or backup.

## A token is a credential

The usual token is a secret and a hash of the authority. It needs a listener that talks to strangers, and "nothing answers without a certificate" is
a rule that a test checks for every method. So a token is a short-lived certificate, of a role that may only find the leader and call `Join`, with its key, the authority and the addresses.
It is long, 1,204 characters with three schedulers, so it has a checksum and survives line wrapping. The ledger records the first public key for each
token: a retry after a failover works, and a second machine is refused. A refused request does not spend it.

At first `Join` listed a new cache node at once. But a listed node that is not yet running counts as the one that the cluster may lose. Now an admin
lists it once it answers. A scheduler has no vote until it has caught up, so it is listed at once.

## Revoking names, by generation

| option | why not |
| --- | --- |
| By serial number | Nobody knows the serials of offline files, and a thief renews to a new one. |
| All that was issued to a name before a time | A certificate that was signed under a fast clock could not be revoked. |
| The name, for ever | Ada loses a laptop, and is still Ada. |
| A count for each name, which certificates carry and renewal keeps | Chosen. The release's certificates have none, which is 0. |

Counts only rise, so lists from the ledger, a leader or an old disk merge in any order. Each serving node keeps its own copy, since a
cache node serves reads before it reaches a leader. One that starts on an empty or old disk has that gap still.
Only servers check revocations. That is why a member must be removed first: removal is what stops others from calling it.

## Dates

TLS checks the signature, name and role. The start date is ignored, and expiry is checked apart, so that a server can tell the client why.

A process judges by a clock that starts no later than its own renewal is due, and then runs no faster than the monotonic clock. Renewal is due after a third
of the lifetime. So that clock is at most a third of a lifetime ahead, however the wall clock jumps, while a peer that renews on time has two thirds left.
A bound by the current certificate alone was the first idea. It fails when all clocks jump together: the first node to renew sees all others as expired.
Letting expired nodes renew would fix that, and make their expiry meaningless.

A renewal is dated by the earlier of two machines' clocks, and the holder rejects one that is older than what it has, so one wrong clock misdates nothing.
Expiry is judged when a connection opens. Otherwise each renewal would have to replace every stream.

That was not enough. On separate machines, with credentials of 12 minutes and every clock jumping by hours, two wrong clocks dated renewals ahead. Those nodes restarted,
took their own dates for the present, and refused their peers, and the verdict stuck to each connection after the clocks were right. Five builds failed. So nodes no longer judge
each other's dates at all, which gives up the expiry of a forgotten node's credential, and a refusal is judged again at each call. The next run
still ended 630 valid users' commands with exit code 77, so a caller now says whether its own clock agrees, and a disputed expiry counts as an unavailable node.

A third run showed that nodes whose clocks stay wrong still keep valid users out, and for a while the default went back to 30 years, which only hid that.

### A clock that no node can move

All three failures had one cause: a node took its own certificate's date for the present, and that date came from nodes' wall clocks. When every node's clock may be wrong,
no vote among them helps. But refusing needs only a time that has passed for certain, and lagging is harmless, since revocation is the quick remedy.

| option | why not |
| --- | --- |
| Believe a caller who says that it has not expired | A thief would say so too. |
| The ledger's running time | It loses every outage for good, and a cache node must judge before it reaches a leader. |
| Let a node's clock gain on the monotonic one by a few percent | Fast clocks still lock users out, only later. |
| **The newest date that a person's clock has vouched for, plus monotonic time** | Chosen. |

Users' certificates are dated by the middle one of the user's clock, the signer's and that proven time, so neither alone dates one ahead. Every node sees them in
handshakes, which needs no message and no file. A node's certificate states the signer's proven time apart from its own date, so the time survives restarts and lost disks,
and a misdated node proves nothing. A node also renews when the proven time says so: one whose clock was behind used to let its certificate expire.
A refusal is now a proof, so the "unavailable" answer is gone. The caller's word only decides whether the old third of a lifetime is added.

The price: a user and a signer who are both ahead, or an admin's machine that is, put the proven time ahead. So a refusal now also needs [a counted time](bugs/expired-nodes.md), by which builders and gateways expire too.
A node that two fast clocks renewed has a long-lived certificate.

The recorded check ran on one machine with `time.Now` patched in the nodes: 5 schedulers, 5 cache nodes, 4 builders, `--lifetime 12m`, 560 s, jumps from 5 days
behind to 400 ahead on each node every 10 to 40 s, and 109 restarts. One run each:

| | jumps | result | slowest command |
| --- | --- | --- | --- |
| f08a7e6 | 316 | 41 violations in 1,123 builds; 112 commands exited with 69 | 145 s |
| the proven clock | 317 | none in 4,777 builds; no refusal | 1.5 s |

So the default is a year again. A running command renews as a node does, and first looks whether another command has renewed its file.

A year, renewed after four months, lets a laptop or a spare builder lie for eight. Revocation is the quick remedy, so expiry only has to catch what was forgotten.
The test runs builds through the expiry of credentials that last 30 s. `quarry status` took 32 ± 5 ms, against 37 ± 7 ms for the release's
client on the same cluster (60 runs each, on a busy machine): the checks add no round trip and no signature.
By hand, a cluster whose 12 s credentials had all expired before its first start came up, built, and renewed all seven nodes.

## Versions

A client states its version in gRPC's user agent, which is sent anyway, and the server compares. The release's servers compare nothing,
so newer ones announce by ALPN that they do, and a newer client refuses a server that does not.

The release's nodes are not compatible: its scheduler skips facts that it does not know, so its state would differ, and its cache node enforces no revocation.
The first version refused its clients too, on the guess that their receipts, which have no period, would go stale. That was wrong. With the check
off, the real old program built correctly three times, 6 s apart, with a retention of 5 s. What it cannot do is learn a new list of members, so it is served until the
first such change, and a company need not upgrade every laptop on one day.

With the real old program as each kind of node, `status` named both versions for all three. An old builder logs nothing while it has no leader, so it may
find the leader, whose refusal it does log. An old scheduler or cache node logs nothing.
