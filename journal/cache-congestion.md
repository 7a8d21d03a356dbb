# Busy cache nodes

**Problem.** On separate machines, 768 steps that each wrote 4 MiB put every blob on every cache node: 243, 271 and 202 to
422 MB/s with 3, 6 and 12 nodes. A node's memory reached 7 GiB of 8. A request was overdue after a limit of at most 1 s, so in
a queue longer than that each node was slow in turn, and each stand-in lengthened the queues. Meanwhile every stream that
waited for the disk filled its window.

Repair was suspected too, and is not at fault. A node copies a blob that it does not own only on its first scan of a peer, and
only if it finds fewer than two holders.

## Who is slow

Six fake nodes serve one request in 20 ms, and four new clients make 256 calls at once (`TestBusyNodesAreNotGivenMoreWork`).
The rows add up. All but the first ran under the race detector, on two cores.

| requests a blob | write (2 needed) | read (1 needed) |
| --- | --- | --- |
| a limit that follows the client's mean, up to 1 s | 5.96 | 4.61 |
| slow means four times the fastest other owner; at most two give way (`f1e3fc9`) | 2.28 to 3.23 | 1.29 to 1.57 |
| a node that answers is judged by its answers, not by its oldest request | 2.39 to 2.90 | 1.26 to 1.51 |
| **a node's first answer sets its mean** | 2.00 | 1.00 |

The last row was the surprise. A mean that starts from zero makes the first node that answers look four times as fast as it is,
which is exactly the factor that condemns the others.

The measure is the blob's other owners, not the whole cluster: the owners of a popular blob are busy while the rest are idle
and cannot help. An owner that fails, or has gone silent, is no measure. The floor is 30 ms, and four times as much for each
stand-in that the round already has.

A cap on stand-ins remains, for when the judgement is wrong. With a cap of one, and one more after each 4 s (`836d7ae`), 12 nodes
on separate machines wrote 800 MB/s. But with two stuck nodes of six, 256 writes in series took 178 s and 256 reads 70 s,
since every call that met both paid the 4 s again. With a cap of two, both together take about 1 s.

## Memory

A large blob's bytes follow the node's go-ahead, a response header that it sends once the stream has one of 64 slots. That costs a
round trip. A stand-in that is still waiting when its round ends is called off, and has cost no bytes. Nor does a blob that
repair brought in meanwhile. Large reads are called off too.

A sender that stalls could keep slots. A time limit on each message would fail users on slow links, and lending the slot out
would admit more streams just when the network is full. Instead a client opens at most 8 streams to a node, and the keepalive
drops a paused one. Eight senders that stall at once can hold up a node's large writes until then.

Six real nodes, each pinned to one core, and 256 steps that each write 4 MiB; one run each:

| | build | MiB stored on a node (512 is ideal) | a node's peak memory, MiB |
| --- | --- | --- | --- |
| before | 7.0 s | 1,018 to 1,022 | 1,925 to 2,256 |
| after | 3.8 s | 521 to 593 | 652 to 736 |

Nothing bounds the answers to reads that a node has yet to send, other than each reader's own limits.
