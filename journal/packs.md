# A builder's blobs lie in packs, and are checked as they are read

## The problem

Each cached blob was a file, which steps reached through copies and layers on the same disk. So the builder had to find out afterwards whether anything had touched them: [a watch on each directory](builder-damage.md), and [a second reading of each input](verifying-inputs.md).
A check at another moment than the step's read can miss a fault that passes. And in a prototype, creating one file for each blob was half of a cold tree's cost.

## The choice

Blobs are appended to packs of up to 128 MiB. The store has checked a blob's SHA-256 when it arrives, and the builder then takes a checksum of each 32 KiB and keeps those in memory.
Every byte is compared on its way out, to a copy or to [a view](views.md), before the reader has it. A blob that differs is forgotten and fetched again. After three fetches for one read, the disk is called damaged.

So nothing watches the disk, and damage to it costs a fetch in place of the whole cache. The package went from 1,014 lines to about 500.

| question | options | choice |
| --- | --- | --- |
| What does one checksum cover? | A whole blob, as before, or a chunk | A chunk. The kernel reads 4 to 128 KiB at a time, and a check of a whole blob would again be at another moment. It takes 8 bytes of memory for each 32 KiB. |
| Which checksum? | CRC-32, xxHash, SHA-256 | xxHash, which an [earlier measurement](verifying-inputs.md) put at 27 ms for 300 MiB, against 23 for a CRC and 179 for SHA-256. See below. |
| What is evicted? | Single blobs, with compaction, or whole packs | The pack that was used longest ago. One busy blob keeps its pack, which wastes room and needs no copying. How much it wastes is unmeasured. |
| What is held? | All of a step's inputs, or what it waited for | What it waited for. Holding a million files would cost a million look-ups for each step. Holding nothing would let a step that reads two huge files in turn fetch each for every read. |

## Wrong guesses

The plan said CRC. That is enough against rot, but the same checksums guard [the system's files](system-tree.md), which programs rewrite on purpose. A record that ends in its own CRC-32 adds the same to the file's, whatever it holds:
two files with `version=1` and `version=2` in such a record both gave `a2e2c471`. Neither checksum stops a forger who can write to the disk.

A fetch used to claim all of its blobs at its start, so a step waited behind a whole prefetch, and priorities had to be inherited. Now a batch is claimed only when it is asked for, and a step waits for one batch at most.

## What went with it

A builder used to report rot to the leader, which [quarantined](bugs/quarantine-under-wrong-clocks.md) its recent results. No rotten byte reaches a step now, so those reports and their dating are gone. The builder only logs the damage.
