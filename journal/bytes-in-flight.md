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

It had [three bounds](limits.md) that knew nothing of each other: 1 GiB for small writes, 1 GiB for answers, and 64 streams of up to 12 MiB. They now draw on one budget of 1.5 GiB, beside the kept room below. Each direction may have two thirds, so stalled readers cannot stop writes, or the reverse.

Not counted are requests, answers of under 32 KiB, the two chunks of each of 64 broken uploads that wait for their clients, and 128 MiB of popular chunks. The budget does not shrink on a small machine.

## Slow links

**Problem.** [Forty uploaders](bugs/slow-uploads-hold-the-slots.md) or [130 readers](bugs/slow-readers-hold-the-budget.md) behind one slow link took all of a node's room, and others waited for minutes. Shares by connection only move that number. A node learns that a connection is slow by giving it room, and then cannot have that back.

| option | verdict, by reasoning alone |
| --- | --- |
| Keep room for builders and schedulers | Users would still wait, and builders can be behind the slow link. |
| Shares by address or user | An office has many of both. |
| Go by the kernel's round trip | It takes a far, sound link for a slow one, and a slow one behind a proxy for quick. |
| Throw the slowest holder out | gRPC cannot take back an answer but by closing its connection, which then returns as a new one. Only 64 broken uploads can keep their bytes, so more would begin again for ever. |
| Let a newcomer prove itself with its first transfer | Each slow one holds room for that, so 500 of them fill it. |
| **Keep room for links that have passed a trial which holds none** | Chosen. It is one rule for answers, streams and batches, whatever the number of slow links. |

A trial carries 2 MiB of padding within a second, in the direction in question. The node sends it from one shared buffer, and drops what it receives. To pass while 64 others hold slots, a shared link must have about 1 Gbit/s.
The kept room is counted apart. Were it only a higher limit, quick links could keep the total above the lower one, and slow ones would starve.

A node asks for a trial in its pulse, and only of a connection that has waited 250 ms, holds nothing, and stands in a line that has moved under 64 MiB in the last second. So the ordinary path makes none, and neither does a storm that fills the node's own link. A client gives a trial up after the second, and pauses for 1, 3, 9 and up to 60 s after each failure.

The slots for streams are now part of the budget, in place of three channels beside it.

These are single runs of the testers' scripts, with one cache node, on two cores that other work shared.

| | before | now |
| --- | --- | --- |
| a build with an output of 3 MB, beside 40 uploaders of 3 files of 2 MiB at 5 Mbit/s | no answer in 60 s | 1 s |
| the same, with files of 12 MiB at 20 Mbit/s | not run again | 1 s |
| reading 100 KB, reading 20 MB, and a build, beside 130 readers at 30 Mbit/s | they had not ended when the run was cut at 110 s | 1 to 2 s, 4 s, and 1 to 4 s |

The node had 1.1 GB with those readers. The ordinary path showed no change above the noise: 6,000 small uploads took 10.9 and 11.6 s of processor time before, and 12.5 and 9.7 s now.

**Limits.** A connection that passes and then stalls keeps up to 36 MiB of the kept room, so ten to twenty of those fill it. A sound link of under 17 Mbit/s waits with the slow ones. A gateway's cache for its site has no pulse, and so no trials.
