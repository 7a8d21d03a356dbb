# The gateway

Teams on Bazel could not use Quarry. A gateway serves them the Remote Execution API, and holds nothing that cannot be asked for again.

## Choices

| question | chosen | rejected |
| --- | --- | --- |
| What is an action? | One want, in one unary call to the leader. An invocation is a build to the dispatcher alone. | A build for each: two more facts, and a fact for each hit. |
| Where is a hit found? | In the gateway's memory. A miss or a first hit asks the leader, in batches. | A copy of the ledger on each gateway. It would be a member, with a disk, a catch-up and a removal. It would save the schedulers 20 to 30 µs for each first hit, and is the next step if that comes to matter. |
| How long is memory right? | A gateway asks for an *outlook* five times a second, and serves nothing on one that is 800 ms old. `quarantine`, `revoke` and `unpin` wait out those 800 ms, also in the first 800 ms of any term. | Pushing news: a gateway that is cut off would serve a quarantined entry. The price is that hits wait through an election. A quarantine that the leader makes by itself takes up to 800 ms to reach gateways. |
| What is the identity? | The action's digest, the version of its translation, the platform's name and image, and the digest of a pin that it names. | Without the name, a look-up finds an upgraded pool's old entry through another pool that still has the old image. |
| What does an entry hold? | One directory that lists the outputs. | An output for each path. Bazel's paths would use up the ledger's 65,536 layouts, which recipes need. |
| Outputs are gone | The last generation that has an entry counts, so the successor is its own record. | A lapse. That needs a build, a fact, and an unreproducible entry, whose conflicts are not listed. |
| A run with no entry | A nonce in its key, and its result travels as a failure does. | A third kind of report, in every path of the dispatcher. |
| A gateway dies | The operation's name has the action and the nonce. The leader keeps a deserted action for 5 s. | Operations in the ledger. Without them, a result with no entry that nobody took is made again. |
| TLS | A P-256 chain whose keys are derived from the Ed25519 ones. | A second stored authority, which every existing cluster would have to be given. |

## A failure through an election

A builder repeats a report until it is acknowledged, and a new leader cannot know whether the last one passed it on. At first, any call that an earlier leader may have had took such a failure, and so did any want that came before the report.
We guessed that the window was too short to matter. Eight clients retried failing actions through ten elections, and none of 5,337 got an old failure. But with the builders paused from 100 ms before each election, 3 of 5,063 did.

| option | outcome |
| --- | --- |
| Drop each failure that was not seen running under this leader | An action that fails during an election would start again. |
| A gateway remembers the failures that it has passed on | The retry may come through another gateway, and two runs may fail alike. |
| **A run names the operation that it was made for.** If an earlier leader began it, only that operation takes its failure. | 0 of 5,539. Nothing is remembered. |

The price: a second caller who shared a run through an election runs it again if it fails. So does any caller of a run that an earlier leader began, if it passed a limit or its inputs or outputs were refused.

## Odd outputs

- A failing test that left a pipe or socket among its outputs lost its exit code and log, and Bazel showed `NO STATUS`. Now a failure leaves out what the API cannot carry.
- A failure with an output past a size limit lost them too. Now it goes without its outputs, and a last line of its standard error says why. A run that a limit ends is `RESOURCE_EXHAUSTED`, with its streams.
- A name that is not UTF-8 made an entry that no client could parse. Now the builder refuses it by name.
- An output may start with `..` if it stays within the inputs' root. The specification asks only for a path that is relative to the working directory.
- Bazel takes 4 MiB in one message, so an action with 30,000 declared outputs failed there. A tree artifact of 20,000 files worked.

## Most cache nodes dead

With two of three dead, a look-up that is not in memory ends in `UNAVAILABLE`. We took that for a fault, but it is first held for 60 s, as a build is, and hits if the nodes return; a test now shows the hold and the hit.
A miss would not help, since neither inputs nor outputs can be stored. Within `Execute` it would give a successor to an entry that has lost nothing. An action with no entry misses at once.

## Cost

Three cores of a busy machine held the whole cluster and the client, so trust only the CPU times. Each range is of three runs.
`tools/gatewayload` calls as Bazel does: a look-up, `FindMissingBlobs`, five writes and `Execute`.

| µs of CPU for each | gateway | 3 schedulers | 3 cache nodes | builders | a second |
| --- | --- | --- | --- | --- | --- |
| A hit from memory | 28–31 | 3 | 2 | | 34,000–35,000 |
| A first hit | 57–67 | 17–27 | 17–27 | | 16,000–18,000 |
| An action, with `schedload --attach` | 460–510 | 320–350 | 190–210 | | 1,700–1,900 |
| An action, with builders, but not their sandboxes | 900–980 | 1,050–1,130 | 1,310–1,440 | 1,370–1,430 | 340–390 |
| One of 2,000 trivial genrules under Bazel, with the sandboxes' supervisors | 2,900–3,400 | 3,400–4,100 | 3,900–4,600 | 3,000–3,500 | 60–70 |

The last row sums to 13.2, 15.6 and 15.6 ms, and misses the target of about 10. Bazel set the pace, so little was joined, and about 4 ms is what the cluster uses when idle for as long.

- Finding new blobs missing in one round, without asking the leader for its members, took that sum from 16.2, 15.3 and 17.8 ms.
- Starting joined rounds at least 5 ms apart gained nothing that three runs could show, against the guess: 14.5, 15.9 and 14.3 ms under Bazel, and 0.91, 0.93 and 1.16 ms against 0.98, 0.97 and 1.07 without processes. It was dropped.
- Every start of the program pays about 0.4 ms to register the API's messages (one run).

## Beside Buildbarn

One Bazel server ran 4,000 `cp` actions with 128 jobs against each farm in turn, all on four cores of a machine whose load was 75 to 175. The rule and Buildbarn's versions and layout are those of [peers.md](peers.md): no TLS, no sandbox, one copy, no sync.
Each figure is one run, and is the CPU of all servers without the action. The same program varied by two thirds, so only large ratios and counts mean much.

| | Buildbarn | Quarry before | Quarry after |
| --- | --- | --- | --- |
| An action under Bazel, ms | 6.4; 7.6 | 11.0; 14.5; 15.4; 18.5 | 13.6 |
| An action by `gatewayload`, 256 at once, ms (Quarry's without sandbox supervisors, about 0.5) | 5.9 | 4.3 | 4.4; 4.9 |
| A repeated hit by `gatewayload`, µs | 191 | 36 | 45; 36 |
| A first hit by `gatewayload`, µs | 305 | 123 | 50; 35 |
| A first hit under Bazel, µs | 320; 310 | 700; 920 | 570 |
| The gateway's part of that | | 330; 330 | 160 |

**A hit meets its target under load. An action misses: under Bazel it costs about twice Buildbarn's, and the aim was half.** We had assumed 20 ms for Buildbarn, from busier cores.
One Bazel gives 100 to 200 actions a second, at which hardly any calls or syncs are joined. No function stands out in the profiles: syncs take about 8% of schedulers and cache nodes, and Go's scheduler and monitor over 20%.
In the 4 s after a build, the eleven nodes also used 0.27 to 0.29 of a core, and Buildbarn nothing. That is about 2 ms for each action, and most of a hit under Bazel.

| change | gain by itself, for each action |
| --- | --- |
| A want encloses up to 4 KiB of inputs that were just uploaded. The builder finds them by their digests. The leader holds them while the action waits. | Builders' reads fall from 3.0 to 0. Under `gatewayload`, builders and caches take 2.4 ms for 2.8. |
| `Sizes` asks all owners at once, if the caller can do without the blobs. | The gateway's `Has` calls fall from 10.1 to 6.0. |
| A run's result is remembered as a hit. | A first hit through that gateway asks no other node. |
| Dropped: joined rounds at least 20 ms apart. | 14.4 ms for 15.3, within the noise, and every action would wait. |
| Dropped: 128 MiB more ballast. It is in the last "after" figure of each row. | 31 µs for 35 at the gateway for a hit, within the noise. |

With `schedload --attach` and 2,048 callers on 32 cores, at a load above 500, `GOGC=400` gave 142,000 hits and 4,200 actions a second, at 44 µs and 1.2 ms. The default gave 2,200 actions, and its hits were cut off by the run's time limit.
So neither rate is shown for the defaults. By CPU time, 100,000 hits and 10,000 actions take about 4 and 12 cores.

## On a quiet machine

32 cores, old and new in turn. The rates are those of `gatewayload --users 32 --jobs 64 --actions 60000`, with `schedload --attach D --builders 100 --duration 1ms`. A new Bazel server ran 8,000 copies, and 6,000 for the last column.
That column is another series, on later code. Its host was busy in the first run shown, and so busy in an earlier one that it did not finish.

| | before | the first three changes below | and spacing |
| --- | --- | --- | --- |
| Thousand hits a second | 141; 164; 162 | 171; 169; 179 | 196; 210 |
| Actions a second | 6,057; 7,183; 7,382 | 7,452; 8,999; 8,603 | 7,636; 10,621 |
| A hit by `gatewayload`, µs | 69; 69; 69 | 60; 61; 61 | 56; 55 |
| A hit under Bazel, µs | 348; 347; 326 | 260; 278; 253 | 240; 223 |
| An action under Bazel, ms | 11.0; 10.1; 10.3 | 9.6; 9.0; 9.3 | 8.1; 7.6 |
| Eleven idle nodes, cores | 0.35; 0.39; 0.37 | 0.28; 0.26; 0.25 | 0.24; 0.21 |

**The rate of hits is met, and that of actions in one run. Under Bazel, an action and a hit miss half of Buildbarn's CPU: they take 1.0 to 1.3 and 0.7 to 0.8 of the figures above.** Those are from other cores and another hour, so this is not side by side.

Before 0.10, with its budget for bytes in flight, I measured the hits again beside 0.9, on 32 quiet cores and in three alternating runs. With `gatewayload --users 32 --jobs 64 --actions 3000 --look-ups 1000000`, 0.9 answered 195, 191 and 191 thousand a second, and 0.10 answered 197, 197 and 196 thousand.

| change | gain by itself, on three busy cores, where only counts are sure |
| --- | --- |
| A report carries the list of outputs, whose receipts the ledger has taken. The leader looks at the trace within the want. | The gateway's `Has` calls fall from 6 to 3, its reads from 1 to 0, and its calls to the leader from 3 to 2. One run showed no gain in CPU. |
| Fixed windows, hits kept encoded, more workers, and 256 MiB of ballast, which a busy gateway pays for in memory | Its context switches for a hit under Bazel fall from 6.1 to 4.0. |
| Schedulers and cache nodes tick on one beat, and the scrubber wakes less often | Their idle switches fall from 6,650 to 3,870 a second. |
| After a round of n callers, the next waits 3 × (n − 1) ms, and 10 at most | Writes fall from 4.1 to 2.3, and cache syncs from 5.3 to 4.1. A lone action's uploads take 4.9 ms for 3.0. |
| Dropped: 30 ms at most | 1.0 writes, but four jobs made 125 actions a second for 152. |
| Dropped: raw system calls on sockets, which do not wake Go's monitor | A tenth fewer switches, for `unsafe` code and no CPU that could be shown. |
| Not built: fewer processors for a gateway | With `GOMAXPROCS=8` for every node on the 32 cores, one run had 12,011 actions and 240,000 hits a second, at 33 µs. It was not tried for the gateway alone, or with large blobs. |

**Why Bazel's action is dearer than `gatewayload`'s.** Bazel is the slower side, so most actions pass alone. On three cores one caused 370 context switches, and still causes about seven syncs. Go's scheduler and monitor took 11% each, and system calls in all a third.
Of the 7.6 ms, builders take 2.6, supervisors 0.3, cache nodes 1.6, schedulers 1.5 and the gateway 1.5. Idle use is 0.2 of that.
Two guesses were wrong. Bazel's 850 actions a second on 32 cores did not join calls by themselves, since rounds were shorter too. And spinning threads are not the cause: `GOMAXPROCS=2` gave 6.9 ms.

## Not built

The leader lists an invocation from its first want until 5 s after its last answer. It hears of no hits and keeps no history, so `logs` and `why` have nothing to tell. After a failover the list is empty for about a second, and ages start again.
The simulator and `tools/chaos` have no gateway. `test/bazel` has one test of real nodes that are paused, killed and wiped under clients that never retry.
An operation is `EXECUTING` even while it is queued.
