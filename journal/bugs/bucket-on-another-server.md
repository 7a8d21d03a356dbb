# Cache nodes whose bucket was on another server were accepted

**How it showed.** New nodes had the wrong host in `bucket`, and that had a bucket of the same name. With one, builds failed. With two, `remove` lost what they had confirmed.

**Found by.** A tester of the operator's tools.

**Cause.** Only the name and the prefix were compared.

**Fix.** A new node serves nothing until it has found a peer's [anchor](empty-bucket-passes.md) in its own bucket, and stops if that is not there.

**Test.** `TestANodeWhoseBucketIsOnAnotherServerStops`.

**Cost.** A request for each peer, at a node's first start. Peers of 0.8 have no anchor, and are compared by name.
