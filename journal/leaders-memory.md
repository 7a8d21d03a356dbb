# What memory costs a busy leader

**The problem.** In Day on 1,000 builders, the leader used 3.1 cores at about 5,000 steps a second. Marking, assists, sweeping and write barriers were a third of that.
Its heap could grow by only 384 MiB between collections, a bound that is there for the cold storm's 2 GiB on one machine. No function of its loop took more than 6%: the time goes into cache misses.

| option | verdict |
| --- | --- |
| More garbage for every scheduler | The cold storm would pass 2 GiB. |
| More garbage while the collector is busy | It is as busy in the cold storm. |
| **2 MiB of garbage for each connected builder, up to a quarter of `memory_bytes`** | Built, and since raised: see *Stalls*. |
| Generated codecs for the messages | Not tried. By the profile they would save under 5%. |
| Huge pages, once the heap is to pass 320 MiB | Built in e778f6ba, and taken out again. |

**Huge pages.** In this virtual machine, a dependent load from 1 GiB takes 287 and 302 ns on small pages, and 153 and 165 on huge ones. Touching it first takes 0.6 s against 0.3.
Where the kernel gives them only on advice, Go gives none, and each growth of its heap maps the range anew, which drops earlier advice.
So the scheduler allocated one block of half its limit, advised it, and freed it. Collapsing the heap after each collection was rejected untried, since it copies all of it.

**Gain.** All is from five cores of a busy machine.

| | before | after |
| --- | --- | --- |
| garbage by builders: the leader's marking and assists in 14 s of `schedload`, one profile each (the second also has huge pages, and leaves assists out), CPU s | 5.6 | 0.7 |
| huge pages alone: three schedulers in the 40 s after a restart with 250 cold builds, CPU s | 89.1, 86.8 | 87.8, 81.9 |
| and in the 40 s after a leader's death | 74.8, 72.7 | 67.4, 67.5 |

A whole run of `schedload` is too short to gain: what the collector saves goes into first touches. Its leader took 115 µs a step before, 122 and 109 with the first change, and 106, 120 and 98 with both.

**Why huge pages went.** In one of three runs of `listed`, a scheduler's peak went from 478 to 6,406 MiB within three small builds. That is the block's size. We had assumed that Go leaves it untouched, but Go clears all of a block if any of its pages has been used before.

## Stalls

In the next Day, which lacked those changes, acceptances took 100 to 250 ms for half a second at a time, about every two seconds, and 15 to 60 ms between. That fits the collector's marking, but the run kept no trace of it.
From 200 builders on, a scheduler now does two more things. Neither has been measured by itself on separate machines.

- Its heap may grow by 5 MiB a builder, up to half of `memory_bytes`, and it collects at three fifths of that. So whoever allocates seldom has to help.
  In `schedload` on five cores, assists took 0.2 and 3 ms in two such collections, and 425 ms in a third, when the cores were full. With 1,000 builders a scheduler takes up to 3 GiB more.
- An acknowledgement waits up to 250 ms for another message. By count that saves up to a third of the leader's messages to builders. A builder keeps a step's outputs that much longer.

With all of this page, the leader of `schedload` took 77 µs a step in one run, where it had taken 97 and 104.

## Timings under load

A large build gave up its timings once a million wants were recorded, which in that Day was 134 of 144 builds. That also silenced its `--events`.
A recording took 120 bytes a want. Now it points to the step's shared label and answer, in 16, and never gives up. Making and storing spans costs 2 µs a want,
so under load a build stores only its failures, its generators, its first 64 steps and its last 2,048.
