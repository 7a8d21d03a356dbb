# Stored content and pins

Every input had to be on each client's disk, and a release's outputs went with the cluster's one retention time.

## References

A reference is `KIND:SIZE:DIGEST`. With a digest alone, sealing would have to ask the cluster for the rest, and a file can hold the bytes of a directory.
It seals to just what the local path would, so moving a toolchain into the cluster runs no step again.
Each submission walks and stamps the content, as for a recipe that is already sealed. With 8,217 files, a build of hits took 0.05 s in all.

`put` records nothing: an upload's stamps already last for the retention time. It only has the leader check its receipts.

## Images

go-containerregistry reads the layout, the indexes and the compression. Its `mutate.Extract` is not used. By its source, it applies layers from the top down, so a hard link whose target a later layer replaces or removes gets the wrong bytes or none.
It also drops some links without a word, and a layout's blobs are not checked against their digests.
Unpacking to a directory, as container runtimes do, hands a layer's paths and links to the kernel.
So layers and whiteouts are applied in order to a tree in memory, where a bad layer has nowhere to write.
An image that umoci made, with a whiteout, gave the same digest as `put` of the directory that it was made from.

## Pins

| option | why not |
| --- | --- |
| Hold the horizon at the pinned build. | Nothing later is ever collected. |
| A stamp that means "for ever". | Unpinning needs a count of references on each node, and in buckets. |
| The leader stamps again from time to time. | A leader that fails to, or a restore that skips periods, loses the release. |
| **Both: the pin holds the horizon at its last renewal.** | Chosen. A failed renewal costs disk, and never content. |

A pin is renewed at three periods, and the horizon trails by seven. The cache needed no change. A renewal evaluates the build again, as `steps` does.
Renewals run one at a time, which [does for 3,000 pins](bugs/tests-and-releases.md#what-held).

## Times

Single runs, with the whole cluster on three cores of a busy machine, so they show only the order of size. The large input has 8,217 files and 261 MiB.

| | wall | client's CPU |
| --- | --- | --- |
| `put`, 8 KB | 0.02 s | 0.03 s |
| `put oci:`, large, gzip | 5.3 s | 4.6 s |
| the same again | 3.6 s | 3.5 s |
| `put` of that as a directory, already stored | 0.4 s | 0.5 s |
| `pin`, small | 0.03 s | 0.03 s |
| `pin`, large, or a build of 5,000 steps | 0.06 s | 0.03 s |
| `pins`, `unpin` | 0.03 s | 0.03 s |

An image is verified, inflated and hashed on one core.
