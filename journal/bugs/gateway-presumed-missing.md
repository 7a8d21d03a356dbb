# A hit's files were `NOT_FOUND` while their nodes paused

**How it showed.** Three of five cache nodes paused for 15 s. Some of a hit's files were reported missing, and could be read afterwards.

**Found by.** A tester of the connectors.

**Cause.** Every call of a gateway passed over silent nodes, also where they could have all copies of a durable blob.

**Fix.** In that case the call is repeated, and waits for them. Only `FindMissingBlobs` and `QueryWriteStatus` do not, so that uploads go on.

**Rejected.** Waiting for any silent node. With one node dead, an action whose outputs had been collected might never run again.

**Test.** `TestABlobOnSilentNodesIsMissingOnlyForAnUploader`.

**Cost.** Such a read takes up to 60 s, and then ends in `UNAVAILABLE`.
