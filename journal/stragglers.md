# Stragglers and backups

[Comparing builders](comparing-builders.md) has since replaced the votes and the excuse that are described here, and [backups now come later](bugs/needless-backups.md).

## The problem

One builder of eight that ran steps ten times slower took the added p99 from 0.41 to 13.6 s. It passed all its own tests, so only a comparison can show it.

## What is alike

The same name and command, with other inputs: that is the same step in another commit. A first build has none of those, so runs with the same command serve, and then those with the same name.
The evaluator's durations would not do. They go by name alone, include the time to store, and keep only the last run, which may be the straggler's.

The time is the process's own. Builders therefore say in their heartbeats which processes have begun. Counting from the lease would have rested every cold builder as it joined.

## Resting

Each run is late, on time, or says nothing. A builder is an outlier when its share of late runs, over about 10 s, is a half above the others'. So overload, which makes all late, rests nobody.
The usual time may double at each run, but only once two builders have found the step slow. At first one sufficed. On busy processors a straggler then went unnoticed, probably because its own steps, which stay with it, soon made its times the usual ones.
The cost: a step that an edit has made ten times slower can rest a builder that runs little else.

A rested builder is the emptiest, and would be flooded when its rest ends. So it gets one step at a time until it has proved itself, and a backup covers that step.

**A wrong guess: that three late runs in a row show a slow builder.** A Day at half as much again as four cores could carry rested all four builders by turns, over twenty times, and ran 16,140 processes for 16,138 steps.
Overload strikes in clumps, and a builder that ends fifty steps a second meets three late ones at any stall. So the share now goes by time. And a run during which most builders' processors were full gets 5 s more before it is late, and 10 s more before a backup.
The same load, for two thirds as long, then rested none and ran each step once.

## Backups

Without faults a step must run once, so the doubt goes against a backup.

| the builder | a backup after |
| --- | --- |
| is a straggler | twice the usual time |
| is starved | twice the longest like and 10 s; a minute if the step has no likes |
| seems well, and has ended nothing on time since | three times the longest of at least three likes with that name and command, and 1 s; 10 s for trivial steps |
| has ended a later step on time | never: the step is slow by its nature |

**A wrong guess: that the command alone makes a like on a builder that seems well.** With tests that all ran `sh t.sh`, each new long one got a backup on a sound, idle farm: five of five.
A step that an edit has made over three times slower still gets one, if its builder ends nothing else meanwhile. Nothing tells that from a builder that has just become slow.

The backup needs a builder whose own runs are on time, and a slot for which nothing of its priority waits. So none starts while all are equally slow.
At first any step in line barred it. In Day some are always paced, and in a hard day batch steps always wait, so backups came a minute late.
The starved step without likes is a judgement: nothing says how long it should take, but a minute without a processor is beyond what a build should bear.

The loser is stopped when the winner is recorded, so a difference is seen only if both end at about the same time. Waiting for it would have kept a slow builder's slots for nothing that a build needs.

## What was checked

Four builders, of which one sleeps ten times as long, ran builds of twelve steps of 1.2 s. After a warm-up of 30 s, at most two of 15 took over four times as long as usual.

On four busy cores, `load straggler --rate 0.6 --builds 80` gave an added p99 of 2.87 s against 0.91. None of the four slowest builds had a critical step on the slow builder, so that is mostly the machine's noise.
At 1.5 builds a second, which fills those cores, and before trials with slack, it was 15.9 against 5.6 s: builds that met the builder before it was known waited for backups.
On 20 cores of a machine of its own, with 80 builds, it was 14.6 against 0.56 s, while the median stayed at 0.25.
A hard day of 40,000 steps on small machines rested its slow builder never, and ran no backup. The last three sections answer both.

## What a new leader knows

It used to know no times, peaks or stragglers. In a small hard day it gave the slow builder a full load, and rested it 53 s later. Its first rebuild was also a burst.

| option | |
| --- | --- |
| Builders repeat their latest runs to a new leader. | Steps stay with one builder, so a lost zone takes a third of the times along. Not built. |
| Store the table in the ledger. | It would outlast a restart of all schedulers, for a write with each step. Not built. |
| **Results carry about 15 bytes more, from which followers learn.** | Only runs of 0.1 s or 64 MiB do. A straggler is noted in its builder's record. |

A failed trial costs a build twice a step's time. So a straggler is tried with a step that has slack, if one comes in the second half of its rest, and otherwise the rest grows fourfold.
With these changes and those to backups, the engineers' added p99 in that hard day fell from 71 s to 15.9, and to 3.2 without its first 30 s (one run each). The gain of each alone was not measured.

## Would one rule do?

Detection has three corrections: the share goes by time, full processors excuse a run, and a rise needs two builders. These were weighed in their place, by argument alone.

| rule | where it fails |
| --- | --- |
| A builder whose last run was late gets work last. | A farm that batch keeps full gives it work anyway. |
| Compare only with runs on other builders. | A step stays with one builder, so most have no such run. |
| A builder is slow if its steps lose to their backups. | A true experiment, and no edit can fool it. But a first backup needs three earlier runs of the step, so the first rebuilds go unprotected. |

Each correction answers another cause of lateness: a stall, overload, or an edit. So they stay.

## The floor

A backup may start only after twice a step's usual time *d*, and takes *d* itself. So a step on the slow builder costs its build at least 2*d*, less its slack.
The longest compile of `load straggler --seed 5` takes 6.4 s, which makes 12.9 s, and even its last step of 0.5 s makes 1 s. No rule for backups can meet the aim. Only placement can.

So that loss is a step's *stake*, and placement's estimate gains a 32nd of it on each builder that has not ended a run on time since the build began.
The builder that ran the generator has, and takes the critical steps until half of its slots are full. The others get the steps with slack, which expose a slow one in time for their backups.
In a busy farm nearly all have such a record, so the term changes little. A straggler is tried with any step that has no stake.

The build's [first step](bugs/first-step-on-a-slow-builder.md) has no such builder to go to. One time in eight it lands on the one that has just become slow, and the builds of those first seconds miss the aim.

## Overdue runs count

The worst builds had waited for compiles of 1.4 to 2 s, with 4 s of slack. Their builder was known to be slow, but one tick of full processors gave each run 10 s more.
Now the excuse goes by the part of the run during which they were full. A known straggler gets none, but on full processors its backup needs a builder that has meanwhile been on time, with nothing overdue.

**That, with the stakes, hid the straggler.** It now got only short steps, and ten times their time was within the excuse of 5 s, so they said nothing. It ran 473 steps, and never rested, as in the hard day.
So a run's vote is no longer all or nothing. From twice the usual time it counts as far as it has come towards being late, also while it runs. One that is on time counts the less, the nearer it is to twice.
`TestAStragglerRestsAlthoughItsLikesRanOnFullProcessors` models the hard day, which was not run again.

| `load straggler --seed 5 --builds 60`; one run each, on 32 cores under changing load | added p99 with; without it, s | steps on the slow builder |
| --- | --- | --- |
| before | 10.7; 0.97 | 56 |
| stakes, and the excuse by parts | 5.6; 3.1 | 473 |
| and votes by parts | 0.20; 0.31 | 40 |
| and the rules for storms, below, at a load of over 300 | 1.34; 1.34 | 45 |
| the same with seed 7 | 6.2; 1.8 | 281 |
| seed 7 again, on a calm machine | 0.17; 0.15 | 6 |

So an overloaded machine can still hide a straggler: none of its 281 steps got a backup. The cause was not found. One suspect is that a single slow run elsewhere lets all its later ones raise the usual time.

## Storms

Without any fault, a storm of 200 builds on one machine ran 48 to 56 backups. Its generators usually take 0.1 s, and then took 18 s, everywhere. Builders that ended a few on time made the others look slow.
History is the wrong measure while the same step is running elsewhere. So a run has no vote and no backup once a like has been overdue beside it, on another builder.
That left 7 backups, from a builder that counted as starved at a load of 570. On full processors a starved builder now keeps its steps for the whole minute.
The cost: two slow builders that run the same step at once excuse each other, for that step.
