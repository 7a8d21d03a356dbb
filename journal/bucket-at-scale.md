# A bucket that refuses, archives and counts

Four faults came from reading Amazon's documents against the code. A mock that answers as those documents say showed three of them.

## A refused page

The throttle repeated a whole listing. With 200,000 objects and one request in 16 refused, nothing was deleted in 120 s. A refused deletion began the listing again too.

| option | verdict |
| --- | --- |
| List again with `start-after` | Amazon's directory buckets do not take it, and with a delimiter a folder can come twice. |
| Repeat the request below the library, in the transport | It would need a second copy of the rules for what a refusal is, since some are told only in the body. |
| **Ask for each page by its token** | Chosen. The library's call for one page takes no context, so each listing has a client of its own, whose transport adds it. |

Deletions go a page at a time as well. A listing also no longer holds a slot of the throttle from its first page to its last.

## Renewals

A question for a receipt goes to a blob's three owners at once, and each copied the blob: 603 writes for 201 blobs.

| option | verdict |
| --- | --- |
| Look for another's copy first, each node in a random order | With 32 requests on their way at each node, a short question is still copied three times. Not built. |
| Have the client ask one owner first | It costs each question a round trip, and clients of 0.9 would not do it. |
| The others wait a while for the first owner's copy | They cannot tell a slow owner from one that was never asked. |
| **The others ask the first owner** | Chosen. It makes each copy once, however many ask. |

A node passes on only the blobs that it has found in an old folder, so other questions cost nothing more. It then reads the copy back itself, as before, so its receipt rests on nobody's word. If the first owner fails or is silent for 2 s, the node makes the copy, and does not ask that owner for 30 s.

## Archives

A rule that moves objects to `GLACIER` or `DEEP_ARCHIVE` is refused. Refusing every transition would have been shorter, but `STANDARD_IA`, `GLACIER_IR` and MinIO's tiers can be read at once. The library keeps only the last transition of a rule, so the rules are decoded again from its answer.

A node may lack the right to see rules, and Intelligent-Tiering archives with no such rule. So `InvalidObjectState` now counts as an object that cannot be read, which a reproducible step makes again.

## The host

Turning off the library's `dualstack` was not enough. It takes the host from a table of regions, and sends a region that it does not know to `us-east-1`. Its setting for transfer acceleration takes any host as it is, so that is used. It refuses a bucket with a dot in its name, which therefore still gets the table's host for its region.

The test of hosts had pinned the `dualstack` names. It now pins the given ones.
