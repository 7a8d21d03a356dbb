# An S3 bucket as the cache

**Problem.** Many companies would rather keep content in a bucket that they already run than look after three disks.

## Options

Only the chosen one was built; the others were rejected by reasoning.

| option | why not |
| --- | --- |
| Clients and builders talk to the bucket | Every user would hold keys that can overwrite any blob, and the ledger would lose its witnesses and receipts. |
| Packs in the bucket | Far fewer requests, but the gateways would have to share an index, and a wiped one would have to read it. |
| Disks in front, the bucket behind | The speed of disks, but either two copies on disks again, or a write that is confirmed before the bucket has it. |
| **Cache nodes as gateways, an object for each blob** | Chosen. A gateway has no state, and the bucket can be read with ordinary tools. |

A large blob is one object with a checksum after every 2 MiB, so one ranged request gives a verified chunk. It goes up in parts of 8 MiB, and the
last waits for the SHA-256. Amazon's limits are 5 MiB for a part and 10,000 parts; the largest blob has 8,192.

The client is minio-go. The program grew from 46.1 to 51.0 MB, and `quarry --version` from 11.4 ± 1.3 to 12.9 ± 1.4 ms (200 runs each, on a busy
machine). About 1.1 ms of that is the initialisation of three of its packages, and every command pays it.

## The trade-off

`tools/load` with `--steps 2000`: Day with 20 builds at 1 a second, and a warm storm of 50. Three schedulers, three cache nodes, 32 slots
and SeaweedFS 4.18 shared one machine of 32 cores with other work. Each figure is from one run, with the same seed on both sides.

| | built-in nodes | SeaweedFS | ratio |
| --- | --- | --- | --- |
| cold build before Day; before the storm, s | 4.6; 5.2 | 7.8; 8.6 | 1.7 |
| Day, added wait of the 19 small builds: p50; max, s | 0.140; 0.216 | 0.383; 0.810 | 2.7; 3.8 |
| warm storm, all done in, s | 1.58 | 4.97 | 3.2 |
| CPU of the cache nodes in Day; in the storm, s | 8.5; 2.3 | 11.3; 5.5 | |
| CPU of SeaweedFS over all four, s | | 86 | |

No build failed or was wrong. The comparison favours the bucket: it was on loopback, kept one copy and did not sync, where the built-in nodes sync two
copies and make a third. They answer thousands of questions in one request from memory, and share one sync among many blobs; a bucket takes a request for each. A distant one adds
two round trips to each step's output. So the built-in nodes stay the default, and a bucket is for those who value having no disks to keep.

## One writer for each blob

The first version left the protocol alone: a client wrote to two gateways, and both put the object. That seemed to cost only traffic, and to save a round trip.
A cold build of 4,000 steps then took 41.5 s, against 6.5 s on disks (with a load average above 180). SeaweedFS's log had the reason 5,246 times: it locks a key
for each write, and the second writer waits.

Forwarding from one gateway to the other would have needed its own timeouts for a paused peer, which the client has already. So a gateway refuses a write
that is meant for two nodes. The client remembers that, writes to the blob's first owner, and gets its two receipts by asking who has the blob. The ledger's rule
is unchanged, and a cluster with disks pays nothing. The runs above met a blob's lock 27 times.

## Collection

On a disk, one lock orders "stamp this blob and give a receipt" against "delete what is stamped before the horizon". Gateways share no lock. One could read an old stamp,
another renew it and give a receipt, and the first then delete, which breaks promise 1. So at first nothing was collected. Only the last option was built.

| option | why not |
| --- | --- |
| Stamps as small objects, and a tombstone before each deletion | A collector that is paused after its last check can delete a blob that was written again since. |
| Conditional deletes | Equal bytes have equal ETags, and many servers ignore the condition. |
| **A folder for each period. A stamp is a copy into the present one, and collection deletes whole folders** | Chosen. A receipt and a deletion never share a key, so no delay matters, and every gateway may collect. |

The price is room and requests. A blob that is needed in every period has up to nine or ten copies, and a miss costs a listing and a request for each
folder. Uploaders look only in the last two, since a wrong no costs them only a write. Deleting the older copy after a stamp would save the room, but
races with the other gateways' copies of it.

A folder's name has the cluster in it. Two clusters on one prefix, as after a restore, count periods differently, and one would delete the other's blobs.
Objects of the first layout have no stamp, and go with the first folder.

A gateway does not delete a damaged object, which another may just have replaced. It reads the object back before it vouches for it again.

## A bucket that asks for less

One refused `PUT` failed its whole batch, and the client sent that again to every gateway: 200,000 requests for 3,000 objects when a tenth were refused.
Now the gateway repeats that request alone, within a window that narrows with each refusal. Each cell is the `PUT`s and the time for a build with 3,000 new files,
through three gateways to a mock bucket, in one run.

| the window, and the pause after a refusal | 15% refused | 50% refused | 200 a second allowed | all refused for 10 s |
| --- | --- | --- | --- | --- |
| −2 and +1; doubling with each refusal in a row | 3,550, 5 s | failed at 62 s | 6,448, 40 s | 3,975, 15 s |
| the same; half the time since the last success; reads apart from writes | 3,960, 6 s | 6,029, 24 s | 8,578, 24 s | 4,324, 15 s |
| by factors, not steps | 4,119, 5 s | failed at 62 s | 6,671, 23 s | 3,827, 15 s |
| **and without the library's own sleep** | 3,943, 5 s | 6,029, 23 s | 5,662, 19 s | 4,017, 15 s |

With steps, each success at the narrowest window opened a slot whose request was refused. The failures looked like the controller's fault, and the second was not:
minio-go sleeps up to 200 ms after its last attempt too, even when it is told to make one. What remains above the ideal at 15% (3,530) is probably
the client's stand-ins for a gateway that lags.

Clients had the same fault towards full or busy cache nodes: they sent each batch again twice a second. After a failure they now ask with an empty write first.
And when all of a blob's owners are silent, a read or a write to a gateway no longer takes that as a reason to ask more nodes.

## Mistakes

- With the bucket killed, a build was still running after 150 s instead of failing at 60. The gateway answered probes, so the scheduler took the cache
  for healthy and blamed the builder. A probe's answer now says that the node is cut off. The end-to-end test found this.
- The 404 of a `HEAD` has no body, and the client library calls it a missing key even when the bucket is missing. So a reader's miss counts only after the
  gateway has seen the `format` object too.
- A test's second write took 14 s, and looked like a fault of the gateway. The server holds it until about 15 s after its own start.

**Known limits.** A gateway keeps no bytes, so every read of a popular blob goes to the bucket. It remembers for up to a minute that an object exists, and may tell an uploader
so after someone has deleted it. Buckets are not in the simulator or the chaos runs.
