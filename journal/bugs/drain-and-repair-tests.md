# Draining and repair had no direct tests

The simulator only mirrors `cache/node/members.go` and `repair.go`, so a bug planted in either could pass every test. `drain_test.go` and `repair_test.go` now run real nodes, and each of these twelve bugs failed one of them:

| where | planted |
| --- | --- |
| a draining node | It is done from the start, or after one look. It counts a copy on another draining node, or one with an earlier stamp. |
| stamps | Repair takes an earlier stamp for enough, fetches bytes to renew one, or copies a blob without it. The period of a peer is ignored. |
| what is copied | Repair begins before the incarnation is recorded, brings back the dead, or counts a copy on a draining node. |
| damage | It is written off while a peer is silent. |

None of them was in the product.
