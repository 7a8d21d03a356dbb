# Cold builders on full links fetch each byte twice

**This is open.** The causes are known, and the one cure that was tried is not kept.

**The problem.** Ten cold builders of two slots each run 20 steps that share a tool of 16 MiB. Each of three cache nodes sends 10 Mbit/s through a queue of 250 KB (`tc`, with `htb` and `bfifo`, in one network namespace). The links need 47 s if all ten builders fetch the tool.

Each figure is one run on a busy machine, up to three at a time. A run that had not ended was stopped.

| variant | bytes sent ÷ ten copies | the build, s |
| --- | --- | --- |
| as it is | 2.52 | 172 |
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

**Why nothing was kept.** The turn gained a fifth, with runs that differ by as much, and it can delay a bulky read from a paused node by up to 2 s. I had guessed that overdue reads were the whole cause, and missed the second and the fourth.

I also had the builder count the bytes that its connections receive, so that it would not say "it cannot reach the cache" while it fetches. It said so as often as before. I did not find out why. A connection may really be silent for 1.5 s when its packets are lost.

**What to try next.** Let a large download outlive its lease for a while, or resume it. Have a bulky read skip a suspect node, and not ask both.
