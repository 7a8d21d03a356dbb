# Bytes in flight

**Problem.** A gateway grew by 1.8 GB from 100 uploads of 8 MiB while the leader was paused. Each download held six chunks of 2 MiB or more for as long as its client stalled.

## Uploads

gRPC reads up to a window of 8 MiB for each call, whether or not the call takes it.

| option | verdict |
| --- | --- |
| A small window | Bazel sends 16 KiB at a time, so 64 KiB would give one upload about 1 MB/s at a round trip of 60 ms. And it bounds nothing, since a user may have 32,768 calls. |
| A limit on a connection's calls | Most calls only wait for an action. |
| Set a window aside for each upload, and refuse the rest | A slow link would be refused for buffers that are empty, and Bazel tries again for only 3 s. |
| **Stop reading the connection** | Chosen. TCP then holds the client back. |

gRPC does not say how much it holds. But a call that waits in `Recv` has taken all but a part of one message, so only the others count, each as a whole window. Those need nothing from their connection to get on, so not reading it cannot deadlock.

That alone was not enough. The rest was garbage from decoding each message, which the collector leaves for long because of the gateway's ballast, and the first mebibyte of each spool. Messages now go into gRPC's pooled buffers, and a large blob goes to its file from the first byte. I measured those two changes only together.

| 100 uploads of 8 MiB on one connection: growth in MiB, single runs | the leader is paused | it is not |
| --- | --- | --- |
| 0.9 | about 1,800 | 560 to 840 |
| the connection is not read | 681 | 698 |
| and no garbage is left | 265 | 190 |

## Downloads

A download takes room for each chunk, in order of arrival, and reads ahead only while nobody waits. That does not help if the holders have stalled: a client that reads 300 downloads one after another would wait for one that waits for the others. Ending a stalled download would turn a pause into a failure.

So a download that has sent nothing for 0.5 s, while another waits, drops its chunks. It fetches the same chunk again when its client goes on. The digest covers the bytes as they were sent. With 300 stalled downloads of 32 MiB, the gateway grew by 343 MiB, against 3,936 before.

## What gRPC has been given

That left answers of under 512 KiB, those of `BatchReadBlobs`, and the last two pieces of each stalled download. gRPC queues them without a bound, and they cannot be taken back. So the call must wait before it makes them.
A cache node already did that for reads, and learns from its codec when gRPC has let go of an answer. Both now use one package for it.
As a `stats.Handler` of gRPC it took a look-up from 25 to 29 µs of CPU, so the gateway tells it of connections and answers by itself.

Waiting brings back the client that reads its downloads in another order than they got room. No bound can serve that client, so it is refused, with a time to try again, once its connection has taken nothing for a minute. A slow link is never refused.

With 400 stalled batches of 3 MB and then 3,000 stalled downloads of 500 KiB, the gateway grew by 774 MiB, against 3,997 with no bound. Most of that is garbage, which the ballast lets pile up. I first counted each answer once, and it grew by 1,206: a blob is in memory as it came and decoded, and a piece of exactly 128 KiB took a buffer of 256.

## A cache node

It had [three bounds](limits.md) that knew nothing of each other: 1 GiB for small writes, 1 GiB for answers, and 64 streams of up to 12 MiB. They now draw on one budget of 1.5 GiB. Each direction may have two thirds, so stalled readers cannot stop writes, or the reverse.

Not counted are requests, answers of under 32 KiB, the two chunks of each of 64 broken uploads that wait for their clients, and 128 MiB of popular chunks. The budget does not shrink on a small machine.
