# An upload goes on from where it broke

**Problem.** A large blob was one stream, and a node kept nothing of a broken one. Behind a link that resets after 40 MiB, a source of 100 MiB never arrived.

| option | verdict |
| --- | --- |
| Upload each chunk as a call of its own, and join them at the end | Every large upload would pay a round trip for each chunk, and the disk and the bucket would each need a place for unverified parts. |
| Keep the partial file, and hash it again at the next try | It serves only the disk. A bucket has a multipart upload instead. |
| **Let the store's write outlast its call** | Chosen. The store sees one write, and neither kind had to change. |

The client gives each blob a random number, and repeats it in each try. The node's go-ahead says how many bytes it has. Without the number, two clients that share a credential would take one blob's upload from each other. A client or node of 0.9 begins anew, as before.

A later try takes the upload over at once, because the node may not yet know that the first connection is dead. A call that ends while its connection lives was called off, and is dropped after a second. Others wait two minutes, and at most 64 do.

A client gave up after 60 s of failed tries. A try that finds the node further on than ever now counts as progress.

## At a gateway

ByteStream has offsets and `QueryWriteStatus` for this. Two things were not obvious:

- The offset of a compressed upload counts plain bytes, and the next try begins a new frame. So the gateway unpacks what has come when the client asks.
- Bazel takes a committed size that equals the blob's for success. So an unfinished upload reports one byte less, and the gateway passes over bytes that it has already.

Another gateway, or a restarted node, has nothing of the upload, which then begins anew.
