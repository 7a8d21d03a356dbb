# The gateway

Teams on Bazel could not use Quarry. A gateway serves them the Remote Execution API, and holds nothing that cannot be asked for again.

## Choices

| question | chosen | rejected |
| --- | --- | --- |
| What is an action? | One want, in one unary call to the leader. An invocation is a build to the dispatcher alone. | A build for each: two more facts, and a fact for each hit. |
| Where is a hit found? | In the gateway's memory. A miss or a first hit asks the leader, in batches. | A copy of the ledger on each gateway. It would be a member, with a disk, a catch-up and a removal. It would save the schedulers 20 to 30 µs for each first hit, and is the next step if that comes to matter. |
| How long is memory right? | A gateway asks for an *outlook* five times a second, and serves nothing on one that is 800 ms old. `quarantine`, `revoke` and `unpin` wait out those 800 ms, also in the first 800 ms of any term. | Pushing news: a gateway that is cut off would serve a quarantined entry. The price is that hits wait through an election. A quarantine that the leader makes by itself takes up to 800 ms to reach gateways. |
| What is the identity? | The action's digest, the platform's name and image, and the digest of a pin that it names. | Without the name, a look-up finds an upgraded pool's old entry through another pool that still has the old image. |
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
- A name that is not UTF-8 made an entry that no client could parse. Now the builder refuses it by name.
- An output may start with `..` if it stays within the inputs' root. The specification asks only for a path that is relative to the working directory.
- Bazel takes 4 MiB in one message, so an action with 30,000 declared outputs failed there. A tree artifact of 20,000 files worked.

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
Buildbarn was not run beside it. 100,000 look-ups and 10,000 actions a second were not shown: by the table they take about 3 and 10 cores. Whether the leader's one loop allows the latter is unmeasured.

- Finding new blobs missing in one round, without asking the leader for its members, took that sum from 16.2, 15.3 and 17.8 ms.
- Starting joined rounds at least 5 ms apart gained nothing that three runs could show, against the guess: 14.5, 15.9 and 14.3 ms under Bazel, and 0.91, 0.93 and 1.16 ms against 0.98, 0.97 and 1.07 without processes. It was dropped.
- Every start of the program pays about 0.4 ms to register the API's messages (one run).

## Not built

The simulator and `tools/chaos` have no gateway. `test/bazel` has one test of real nodes that are paused, killed and wiped under clients that never retry.
Links are reported only in `output_symlinks`, which clients of version 2.0 do not read. An operation is `EXECUTING` even while it is queued.
