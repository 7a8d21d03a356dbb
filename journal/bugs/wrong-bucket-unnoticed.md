# A cache node with the wrong bucket could stay in service

**How it showed.** A node with another `bucket` served on if its peers did not answer in its first 2 s. `add-cache` then called it active. What it stored was out of the others' reach.

**Found by.** A tester of operating a cluster, by reading.

**Cause.** The node asked once, and the leader never.

**Fix.** A node asks until one peer has agreed. It then stops asking, so that a wrong newcomer stops no sound node. `add-cache` compares the newcomer with every node that answers.
`TestANodeWithAnotherBucketStopsThoughItsPeersAnswerLate` and `TestAddCacheRefusesANodeWithAnotherBucket` show it.

A tester of that fix gave two nodes the same wrong bucket while the third was away. They agreed with each other, and all three showed as synced.
Now no node is synced while another answers with a different bucket, and `status` says why: `TestCacheNodesWithDifferentBucketsAreNotSynced`.

**Cost.** A field in each probe's answer, and a question every 4 s from a node that has met no peer yet. If two such nodes differ, both may stop. Not measured.

**Later.** A wrong node still served until it met a right peer. [Anchors](empty-bucket-passes.md) ended that.
