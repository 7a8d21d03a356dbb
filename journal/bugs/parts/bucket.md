# The cache in a bucket

## What its bugs taught

- **A bucket has the only copy, and others can reach it.** Its owner's objects, lifecycle rules and a copy of the cluster all met our deletes. A cluster now deletes only below its own names.
- **An empty bucket looks like a total loss.** So a node must recognise its own before it believes that anything is missing.
- **A right length is not a right object.** Copying an object to renew it handed its rot on.
- **An outage inside the bucket is no loss,** even when the request is answered.

## The bugs

| bug | cause or cure |
| --- | --- |
| [Collection deleted objects of the bucket's owner](../foreign-objects.md) | Only a cluster's own folders go. |
| [A rotten object in the bucket was never replaced](../bucket-rot.md) | An answer that always breaks off at one byte shows rot. |
| [A call for an object that the bucket always refuses never ended](../endless-refusals.md) | Its repeats passed for progress. |
| [A restored build left its earlier outputs in the old cluster's folders](../restored-intermediates.md) | A restore marks it, and it then trusts no step's receipts. |
| [A pin kept a bucket past its quota](../pin-keeps-a-bucket-past-its-quota.md) | Collection goes around the pins' blobs. |
| [A renewal in a bucket handed rot on](../renewal-hands-rot-on.md) | An object counted by its length. |
| [An outage inside the bucket was taken for a loss](../outage-taken-for-loss.md) | Unreadable is now a third answer. |
| [An empty or wrong bucket passed for the right one](../empty-bucket-passes.md) | A node knows its bucket by an anchor. |
| [A copy of a cluster deleted its original's objects](../copies-collect-each-other.md) | Each node claims the periods that it relies on. |
| [A rule that expires objects went unnoticed](../expiry-rule-unnoticed.md) | The rules are read, also later. |
| [Only a reader found a lost object or file](../unwatched-objects.md) | Nodes look in the background. |
| [Cache nodes whose bucket was on another server were accepted](../bucket-on-another-server.md) | Only names were compared. |
| [A crowd of writes to one key made a sound bucket fail runs](../crowd-writes-one-note.md) | A node writes a renewal's note once. |
| [A wiped cache node left a claim that nobody owned](../claim-of-a-wiped-node.md) | It tells its peers first. |
| [After an upgrade, a bucket's nodes waited for a dead peer](../upgraded-bucket-awaits-the-dead.md) | They counted as wiped. |
| [Restarted cache nodes watched none of the bucket's objects](../restart-ends-the-watch.md) | They list the last two periods. |
| [Cache nodes refused a bucket that was still starting](../bucket-still-starting.md) | The probe's read is repeated. |
| [A claim stayed once all directories that knew it were lost](../claims-of-lost-directories.md) | The ledger has each node's last claim. |
| [An empty bucket passed if no cache node had its note](../empty-bucket-beside-empty-nodes.md) | The ledger keeps the anchors. |
| [An image of a stopped cluster collected its original's objects](../image-collects-the-bucket.md) | A node notes signs of its machine and path, in its claim too. |
| [So did an image of a stopped 0.10 cluster](../image-of-the-last-release.md) | A claim with no signs may be another cluster's. |
| [An object that was cut between two chunks passed for a good copy](../object-cut-between-chunks.md) | Its SHA-256 is checked. |
| [A restore took a disk's content for a node with a bucket](../restore-takes-disks-for-a-bucket.md) | It refuses, and the manual says what stays behind. |
| [Hits reported a rotten object that one cache node had found](../one-nodes-finding-of-rot.md) | A note in the bucket tells all nodes. |
| [A cache node that began past its bucket's quota never got an anchor](../no-anchor-past-the-quota.md) | It shares one, or makes it late. |
| [One stalled answer of a bucket failed a build](../stalled-reads-of-a-bucket.md) | A silent read is made again after 10 s. |
| [A large pin's own copies keep a bucket past its quota](../pins-copies-fill-a-bucket.md) | Open. Each renewal is a copy |
| [A pinned directory that the bucket cannot read stops collection](../unreadable-pin-stops-collection.md) | Open. A fix lost data, and was undone. |
| [`add-scheduler` failed on a bucket](../scheduler-beside-a-bucket.md) | It copied a cache node's setting. |
| [A copy collected the original's bucket](../copy-collects-the-bucket.md) | With a bucket, `up` lets no copy elect by itself. |
| [A restore dropped the bucket](../restore-drops-the-bucket.md) | It set aside the record that guards against that. |
| [A cache node with the wrong bucket could stay in service](../wrong-bucket-unnoticed.md) | It asks until a peer agrees, and `add-cache` compares too. |
| [A slow write to a bucket seemed stalled](../slow-bucket-writes.md) | The kernel held what seemed sent. |
| [A new key left a build's files in the old folders](../new-key-leans-on-old-folders.md) | On a bucket, a build that outlasts a restart stamps all that it uses. |
| [A hit reported an object that was bad in the bucket](../rot-in-a-bucket.md) | All that a success reports is read back first. |
| [An object that rotted in MinIO was never made again](../refusal-hides-rot.md) | Its refusals passed for overload. |
| [One slow blob held up all small reads of a gateway](../slow-blob-holds-a-lane.md) | A late round gives up its lane. |
| [A blob that two nodes write to a bucket counts twice](../blobs-count-twice.md) | open |
| [A lone cache node that goes back to 0.10 leaves folders for good](../going-back-keeps-folders.md) | Open. 0.10 cannot read its note. |
| [A bucket that throttled one prefix failed builds](../throttled-prefix-passes-for-rot.md) | A plain 503 or a 429 is never taken for rot. |
| [Simultaneous hits each read everything back](../hits-each-read-back.md) | They share each reading that begins after they ask. |
