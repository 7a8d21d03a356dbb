# Cold builders on full links fetch each byte twice

**The problem.** Ten cold builders of two slots each run 20 steps that share a tool of 16 MiB. Each of three cache nodes sends 10 Mbit/s through a queue of 250 KB (`tc`, with `htb` and `bfifo`, in one network namespace). The links need 47 s if all ten builders fetch the tool.

Each figure is one run on a busy machine, up to three at a time. A run that had not ended was stopped.

| variant | bytes sent ÷ ten copies | the build, s |
| --- | --- | --- |
| as it was | 2.52 | 172 |
| no step is given back | 1.86 so far | over 130 |
| no read is ever overdue | 1.32 | 97 |
| both | 1.11 | 80 |
| one bulky read at a time may get a stand-in, unless its node is silent for 2 s | 2.24; 2.14 so far | over 150 |
| that, and a bulky read does not pass a suspect node that still sends | 1.67; 1.83 with 8 s of silence | 117; 125 |
| the last, and no step is given back | 1.36 | 96 |
| passing a suspect node shares the one turn | 1.84; 1.78; 2.36 | 129; 126; 160 |

**The causes.**

1. A read is overdue beside a node that has not been asked yet, since that one looks instantly quick. In a sample of 45 of the 480 reads that were overdue in 45 s, all were at most 0.6 s old, and each had such a node among its owners. The check that a read keeps up needs a rate for every owner, so it did not hold them.
2. A new read asks a suspect node *and* its stand-in. Under this load most nodes are suspect at some time.
3. A stand-in that is called off has probably put much of its answer in the socket's buffer already.
4. A builder whose link looks slow gives back the steps that have not started, and drops what it has of their files. The next builder is as slow, and starts again.

**Why none of those was kept.** The turn gained a fifth, with runs that differ by as much, and it can delay a bulky read from a paused node by up to 2 s. I had guessed that overdue reads were the whole cause, and missed the second and the fourth.

## A budget, and not a better judgement

Each rule for who is slow had been wrong in some queue. So the waste itself is now bounded, whatever the judgement.

- A client may get 1 MiB twice, and one more byte for each 16 that it reads. A stand-in sets its bytes aside, and gets back those that the first node never sent.
- A stand-in is free if little can be wasted: the node has sent nothing for 0.5 s, or another owner has sent four times as much meanwhile.
- A new read that cannot pay for asking both skips a suspect node.

And a builder blames its link only if the kernel's round trip to its scheduler is long too, since that crosses the same link. While it is short, a slow probe has waited for the cache or for a processor, and another builder would do no better.
The same rule should quieten the builders that called their link slow on [the farm](day-on-a-farm.md), whose hosts took their processors. It has a price: a builder whose way to the cache alone is slow, and not cut, no longer says so. It is left to the rules for [stragglers](stragglers.md).

These are single runs on three busy cores, with a namespace for each node. Only two nodes serve a new read of one blob, so the first workload needs about 70 s.

| bytes sent ÷ those needed; the build, s | before | the budget alone | with free stand-ins |
| --- | --- | --- | --- |
| ten builders, all links at 10 Mbit/s, BBR | 2.45; 112 | 1.29; 77 | 1.20, 1.30, 1.33; 64 to 76 |
| the same with CUBIC | 2.23; 104 | | 1.21; 82 |
| two builders and 48 MiB, one node at 2 Mbit/s and two at 100 | 1.47; 11.2 | 1.12; **62.6** | 1.09, 1.13; 8.9 |
| the same with fast links and one node paused | 1.50; 2.2 | 1.30; 3.0 | 1.09, 1.15; 1.9 |

The budget alone was spent on a sound node's read, and the slow node then kept its chunks. That is why evidence from the other owners is needed. With no repeat at all, headers and resent packets gave 1.11.

| builders said, in the first two rows | before | now |
| --- | --- | --- |
| "its link to the cache is slow" | 72; 257 | 0; 0 |
| "it cannot reach the cache" | 58; 271 | 9 to 14; 0 |

Counting received bytes had not helped before, probably because a connection brings none in order while it waits for a lost packet. Packets that come ahead of their turn now count too.
That did not end the second message under BBR, which overruns this queue. As it is gone under CUBIC, I take those for connections that really are silent for 1.5 s, but I did not capture packets.
A download that outlives its lease was not built. It could save only what is left above 1.11.

## The builders that could reach the cache after all

My guess above, that those connections were silent, was mostly wrong. I printed what the kernel had received in each of the last ticks, whenever a builder said that it could not reach the cache. In four of seven cases every tick had brought 3 to 14 KB. The monitor asked for 16 KB in one tick, so that the answers to probes would not count.

It now asks for one packet's worth from any one node, which no number of nodes' pulses can add up to. It also looks while only a probe is late, since a cancelled read may still be ahead of that.

With 16 builders and three links of 10 Mbit/s under BBR, the message came 7 times in 50 s before, and 0 and 1 times in two runs after. What is left is a builder whose first packets are all lost, so that it really hears nothing for 1.5 s.
The node's kernel still acknowledges its probes then. I did not count that as a sign of life, because a proxy that has stopped forwarding does the same.
