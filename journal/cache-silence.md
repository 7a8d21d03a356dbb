# A silent cache node is not an empty one

**Problem.** A blob was on two nodes. One lost its disk and the other was paused. A reader gave the paused one 5 s and then called the blob
missing, so the build reran a step with a random result and failed as `nondeterministic`. Also, a node that was cut from both its peers
showed as `synced`, because a peer that did not answer was excused.

## Options

| option | outcome |
| --- | --- |
| A longer wait | Rejected. Any timeout that ends in "missing" gives a wrong answer to a longer pause. |
| Every node must say no | Rejected. Misses are ordinary once blobs are collected, so one dead node would fail builds. |
| After a wait, rerun the step, and count a difference as `cache_unavailable` | Not built. It would help reproducible steps in the limit below, but the ledger would need a rerun that cannot conflict. |
| **Only noes prove absence: from every node, or from all but one if those are intact** | Chosen. The two timeouts and their memory of silences went. |

*Intact* is the half of `synced` that the proof needs: the node has made good whatever its disk may have lost. A node that merely lags is still
intact. Without the split, making `synced` honest would have made misses wait whenever a node lagged.

A node is `synced` if it is intact, and has read the logs of all its peers, or of all but one while the rest are intact. So the survivors of one
dead node stay `synced`, and a node that is cut from two does not.

Three details came from reading the rule again, not from a failure:

- A waiting reader asks again every 4 s. The holder may be silent only to the reader, and repair then brings the blob to a node that it can reach.
- "All but one" takes two passes. Between two noes, repair can copy the blob to the first node, and so let a wiped stand-in become intact without it.
- A node on its first start has lost nothing, and is intact without its dead peer's log. Otherwise every miss would wait between adding a
  replacement and removing the dead node.

## Results

On a real cluster in network namespaces, one run each, with `cat` and a build both waiting for the blob:

| the holder | `cat` | the build |
| --- | --- | --- |
| paused for 50 s | succeeds at 50 s | succeeds at 51 s |
| its packets dropped one way for 40 s | 41 s | 41 s |
| cut from the readers, not from its peers | 4 s | 4 s |
| paused for 100 s | exit 69, "no progress for 1m0s" | succeeds at 100 s, since each attempt of the step waits 30 s |

With one bad node of three and nothing wiped, three kinds of build were timed before and during the fault, three times each on a busy machine:
two tiny steps, an output of 100 MB, and 1,000 new sources. A pause, a one-way cut, links of 10 and 100 Mbit/s in, and one of 50 Mbit/s out
added 0.6 s at most.

## Why the simulator missed it

It saw the wrong misses, and its checker excused them: a flag said that a disk had been lost and a reader had given up. The flag is gone. A new
fault keeps blobs to two nodes, wipes one and silences the other. Planting "an unsure no counts as a no" is caught by seed 108.

## Rerunning without proof

A node that restarts while another is dead cannot tell its disk from an old one, so it is not intact until the dead one returns or is removed.
No miss could then be proved, and a build that hit collected outputs failed with `cache_unavailable`. The simulator excused that, and two of its seeds ran out of time on it.

| option | outcome |
| --- | --- |
| The ledger voids a dead node's receipts, as a drain does | Not built. It helps only if the survivors have read each other's logs before one restarts, so not after a power cut that one node does not survive. |
| A restarted node counts as intact if its disk shows no sign of being a copy | Not built. It needs a record of what the disk should hold, and an unseen rollback would give a wrong `nondeterministic`. |
| Every rerun for lost bytes is tentative at first | Built, and dropped. With all nodes sound, an unreproducible step ran twice, and its first differing result went unflagged. The simulator's check of promise 2 said so. |
| **A build may presume a miss, and its reruns are then tentative** | Chosen. |

A tentative rerun that equals the entry has restored the bytes, whatever became of the old ones. Any other outcome, a failure too, is dropped: no conflict is recorded, since the
step would not have run had the holder answered. The build then lets go of its memory, and waits for the blob or for proof. At first it went on evaluating and waited in its fetches, so
other builds waited a minute for those and then another of their own: 4 seeds in 50,000. No wait decides when to presume, because a wrong presumption costs only a run.

What is left: `cat` of a collected blob, and a build that needs the collected output of an unreproducible step, still end as unavailable in that state. Neither has an answer that is known to be right.
A log that is presumed missing is not stamped, so it may be collected early.

## A test that was wrong

`TestRetainCopiesWhatOnlyOneNodeHas` failed in 24 of 36 runs under the race detector on two overloaded cores. It has two nodes collect a blob, and
expected the client to find the third node's copy. Two intact noes and a slow third node are a sound miss, since such a blob is past its retention.
The test now uses the client that waits for every node, and passed 36 of 36.
