# Fields that are no part of an identity

## The problem

Until now every field of a step was in its identity. `attempts` must not be, or marking a test as flaky would run it again for everybody. The same will hold for a step's memory, and for speculation.

## Options

| option | cost |
| --- | --- |
| A new member of the sealed step | It must be added to the page's table, the ask, the task, the want, the shard's message, the lease and the resolved step. Each later field repeats that. |
| A suffix of the encoded command | The command's end is known only by decoding it, since a workspace and its root are optional tails. Every identity would pay for that. |
| **A prefix of the encoded command** | One comparison of two bytes for each identity. All that carries a command carries the field, and the memo's keys cover it. |

The first prefix was a zero byte, on the reasoning that a platform's name is never empty. Three tests encode a command with no platform, and lost their families. The mark is now a number in a longer form than it needs, which the encoder never writes.

## Attempts

The dispatcher counts them, not the builder. A builder could repeat a step without a round trip, but a second attempt should be free to land elsewhere, and must wait its turn like any other.

- The ledger has the count, so [a failover adds no attempts](bugs/attempts-after-a-failover.md).
- A shared step runs as often as the most lenient of its present builds allows. Each build fails once the step has used up that build's own attempts.
- Two steps of one build that differ only in `attempts` are one want, with the attempts of the one that is met first. Either outcome is one that the recipe allows: the stricter step fails the build, or is a hit after the other.
- Every failure that a builder reports is repeated, a timeout too. Faults of the farm have their own count.
- The entry holds the count, at no cost when it is zero, so a hit still shows that the step is flaky.

A second reader tried it on a cluster: timeouts, generators, missing outputs, kills, `--check`, `--keep-going`, a cancel and a killed leader. No result was wrong. Two gaps are left.
The log of a failed attempt is not kept, and `logs -f` may miss its last lines, so nothing says why a flaky step failed. And a `--check` line gives the entry's attempts, not its own rerun's.
