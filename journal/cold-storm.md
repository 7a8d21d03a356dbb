# The cold storm, after builds got faster

## The problem

The target is 1.25 times one cold build, plus 20 s. [Kept copies](kept-copies.md) took one build from 36 to 21 s, which took 19 s off the allowance. Timelines had just
been added, too. A storm of 200 on an idle machine then missed, and the leader came close to its 4 GiB.

| commit | one build, s | the storm, s | beyond 1.25 × | CPU of clients; schedulers; caches, s | the leader's memory, MiB |
| --- | --- | --- | --- | --- | --- |
| 5c412a6 | 36.0 | 57.6 | 12.7 | 267; 170; 140 | 1,563 |
| 837dbd7 | 20.4 | 49.4 | 23.9 | 317; 171; 141 | 3,851 |
| 886f8f4: remembered absences, and no large timings in a crowd | 23.6 | 50.7 | 21.2 | 344; 120; 142 | 1,928 |
| f8db1cb: [uploads start slowly](transport-speed.md), on a starved host | 37.7; 25.6 | 62.8; 51.8 | 15.7; 19.8 | 281, 225; 147, 143; 110, 111 | 1,794; 1,975 |

These are single runs. A starved host slows the one build, and so flatters the figure. On an idle one it may still miss.

## Options

A profile of the leader showed 28% of its time in the ledger's store, as each build asked about the same absent steps, and a quarter of its heap, and rising, in timings.

| option | verdict |
| --- | --- |
| Remember absences for as long as the hot set's generations last | Built. Whatever is recorded meanwhile is hot, so the memory cannot be stale. The rule that writes an entry once does not use it. |
| A large build gives up its timings in a crowd | Built. Its timeline falls back on the entries' times, as after a failover. |
| Builds that only follow another sleep until it is nearly done | Not built. The 200 builds advance in step, so each still waits on most of the 40,000 steps, and this is the largest gain left. But a sleeper finds its own steps late. |

I first blamed the library's new share for pages for the memory. The heap profile showed timings instead.

## With 0.10

One run at 0fc429d3, on 32 cores, took 49.8 s. That is **19.6 s beyond 1.25 builds, which misses the target** of 5. The largest scheduler had 1,808 MiB, which meets that of 2 GiB. Clients used 339 CPU seconds, schedulers 151 and caches 150, where one build takes 32 in the schedulers and 47 in the caches. So the 199 other builds cost about 0.6 s of the schedulers each, and the clients' 339 s alone are 10.6 s of all cores.

[Following the first build](following.md) does not help here. A light step of unknown duration is identified at once, and so leaves no mark. Marking steps as they are wanted might save a quarter of the schedulers' part, or about a second. That is a guess, and it is not built.
