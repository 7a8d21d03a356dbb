# A second reading of the cluster's limits

Several losses and holes are said to have no fix. A model that had not written those proofs read each report, and looked for a way that it had missed. It ran nothing.

| limit | verdict |
| --- | --- |
| [Rot in a bucket](bugs/rot-in-a-bucket.md) | The proof holds. A second copy in the bucket would make the loss rarer, and could rot too. |
| [A rollback that nobody sees](bugs/unseen-rollback.md) | It holds: the nodes in reach have the same state in both histories, and one of those must go on. |
| [An image of a stopped cluster](bugs/image-collects-the-bucket.md) | It holds while the original stays stopped, since the image is then a lawful restart. |
| [A key that goes unseen](bugs/keys-that-go-unseen.md) | The report gives no proof, but there is one: an encrypted copy of a key cannot be told from random bytes, which a source may hold. Common archives could still be opened, which would only narrow the hole. |
| [A renewal under clocks that are all ahead](bugs/one-machines-clock.md) | It holds for the date in the credential, since those machines look as after a long stop. |
| [The last release's bugs](bugs/last-releases-bugs.md) | It holds while clients of that release must go on working. |
| [A group's token after a stop](bugs/tokens-by-one-clock.md) | It holds, for the same reason as the renewal. |
