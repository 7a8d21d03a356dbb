// Package audit checks a record against Quarry's promises. Collect completes the record from the cluster,
// and Judge then needs nothing but the record.
//
// # Each promise, and its check
//
//   - Promise 1. A reported digest can be fetched and matches, also without a minority of the schedulers and one cache node. Check: The
//     output of cat is hashed, for a sample during the faults and for every digest afterwards. wait -o writes every build again.
//   - Nothing that a build needed is removed. Check: The same cat, for each output and log in steps, also of what
//     ran for a build that failed.
//   - All of that is kept for the retention time. Check: With --retention 15s, old builds are repeated, and half of the builds
//     are fetched again at nine tenths of that time. gone counts later questions that found a build collected.
//   - Outputs are right: bytes, executable bits, links, empty directories and selections. Check: They equal what the checker
//     computed.
//   - All outputs of a step come from one attempt. Check: The five outputs and the log hold one tag.
//   - Promise 2. An entry never changes. Check: Every trace and steps agrees with all earlier ones, and lacks no entry that was seen
//     before it began. All builds of one random recipe report the same digests.
//   - A different result is rejected, and listed before its build ends. Check: --check of a witness fails as nondeterministic,
//     and every later conflicts lists it. --check of a tree succeeds.
//   - Failures are not in the trace. Check: No step that always fails has an entry.
//   - Promise 3. No step starts before its inputs, generated ones too, are resolved. Check: By its own log and by steps, a compiler
//     started after its inputs were recorded, and read the bytes that the build reports.
//   - Its inputs are durable by then. Check: They are random, so their loss would fail the build or change an entry.
//   - Promise 4. Every accepted build ends. Check: Each id is waited for. A command that outlasts --patience (3 minutes) has hung.
//   - A connected majority is enough. Check: While a minority is cut off, new builds must succeed within 60 s.
//   - Faults within the bounds fail no build, and nor does another build's failure or cancellation. Check: Each build ends as its
//     recipe calls for. excused counts the two exceptions: builder_lost once builders were killed, paused, cut off or out of
//     room at five times during the build, not counting repeats on one while a sound one had suffered less; and
//     no_builder or cache_unavailable after an unbroken minute of the build in which the faults left no builder, or two cache
//     nodes lost, in reach of a majority.
//   - An identity runs once, and a cancellation stops no step that another build needs. Check: Before the faults, eight builds share
//     --shared-steps steps, and six are cancelled. The executions in status grow by just that many.
//   - A paced build ends, and collected outputs are made again beside a silent cache node. Check: A build of that width meets the
//     first faults. With --retention, old builds are repeated during siege.
//   - A failure has the right name, step and last output. Check: For the nine flaws, nondeterministic and cancelled.
//   - Promise 5. An accepted build and its sources are kept. Check: It ends without its client or its sources. Every later wait, on any
//     side of a partition, gives the same result.
//   - A user's key is one build. Check: A repeat gives the same id, another recipe exit 2, and another user another id.
//   - A scheduler with an empty or old disk does not count until it has caught up, however long that takes. Check: In moving and
//     moving-old it never shows as synced. If it voted, builds would be unknown and entries would change.
//   - A removed member counts towards no quorum. Check: In usurp, a build that the removed members accepted would be unknown
//     afterwards.
//   - A cluster is founded once. Check: The same, in refound. No status tells of two histories.
//   - A node recovers unaided, and members can be replaced while builds run. Check: After the faults of a round, all are synced
//     within the patience. None dies by itself.
//   - A command gives up only when the cluster is out of reach. Check: Exit 69 comes no sooner than the manual says, and not
//     while other builds succeed from the same machine.
//   - Exit codes are right, standard output is only JSON, and cancel returns after the end. Check: On every command.
//   - Listings neither repeat nor drop lines. Check: No identity is listed twice, and steps has as many as the recipe needs,
//     and the same ones each time.
//   - Under overload, memory is bounded. Check: In chaos overload, no node passes 512 MiB or keeps growing. chaos soak prints
//     disk and memory under steady load.
//   - Refusals are quick, say when to return, and record nothing. Check: 99% take under 1 s. After the flood, a client that obeys
//     gets in within three tries, with another recipe under a refused key.
//   - The user who floods is refused first. Check: A user who offers a tenth of the capacity is never refused.
//
// # Later promises
//
//   - Promise 6. No build fails in an upgrade. Check: With --upgrade-to, nodes and clients of two releases are mixed.
//     A random recipe may then have one result for each, and the cluster must at last take the new protocol.
//   - A builder that leaves in order did not die. Check: spot and chase excuse no builder_lost. They excuse
//     limit_exceeded after 20 notices that came once the inputs of the step that it names were recorded.
//   - A run that Quarry held up is not recorded. Check: With --probers, steps say whether a time limit of their own
//     passed while they waited for their log, tracer, inputs or disk. Only starve, which slows the steps too,
//     excuses that.
//   - Only a later build of the same user and group supersedes one. Check: On each cancelled build. Some that are
//     superseded would never end otherwise.
//   - What put stored, and what is pinned, is kept. Check: As a build's outputs are. No loss is excused under a pin.
//   - An unreproducible step runs anew only once its outputs are gone. Check: A witness that says so may change only
//     after a retention time unused.
//   - A report is of the last attempt, and a step fails only after all its attempts. Check: On each coin.
//   - An image counts in an identity, and a workspace generator's recipe is sealed anew. Check: By their outputs.
//   - A gateway names only bytes that it has, and takes no client's result. Check: Each result is fetched at once. An
//     action has one, which is a hit after the faults. A failure is never a hit.
//   - Any gateway finishes another's action. Check: With --gateways 2, half of the clients change over midway.
//   - What a gateway names or confirms is kept. Check: Results, hits and uploads are read through another at nine
//     tenths of the retention time, and by cat after the faults.
//   - Stored content is kept after its last use, and a recipe that names lacking content gets exit 2. Check: With
//     --retention, only builds, actions or hits keep an image, each at nine tenths of that time after the last.
//   - A build with --retain is kept for that time, and shortens nobody else's. Check: With --retain, a third of the
//     trees ask for it, and so does the build that is pinned. Each build is fetched at nine tenths of its own time.
//   - A fetch gives the right bytes, and fails only for its own URLs. Check: With --mirror, builds share a file, each
//     with another bad URL first. Only those with no good one may fail.
//   - Only --again moves a key on, just if its build has failed, and never back. Check: With --again, two commands
//     at once retry builds that failed, succeeded, were cancelled or still run. With --retain, the first is
//     forgotten early.
//   - The list of builds, the usage and the flaky steps outlast leaders. Check: With --history, each list has every
//     accepted build once, and no figure ever falls. After the faults, each build has been counted once.
//   - A damaged or deleted object of a bucket is made again. Check: With --seaweedfs, all copies of a blob are harmed.
//     Once cat has missed it, the next build must succeed, and all that it reports must be there.
//   - A pin needs only one good copy. Check: All but one are harmed, the newest among them, and the blob is fetched two
//     retention times later.
//   - Only two stops of a batch step, or one backup of an overdue step, add runs. Each priority gets its turn, and no
//     builder more than its memory. Check: chaos fleet watches the steps' processes, and the executions in status.
//   - So does a run that was held up. Check: Its builder must have been starved, and must name the step in its log.
//     chaos starved allows no other rerun, and chaos crowd, which restarts all schedulers, none at all.
//   - No step starts again because the farm is divided anew, or a scheduler dies. Check: chaos cells counts the runs
//     of long steps, and of storms of trees whose levels belong to different cells.
//   - Across all cells, users who have enough steps waiting hold the same within a tenth, over any 10 s. Check: chaos
//     shares adds up the times of their processes. One user's steps all belong to one cell.
//   - A user who has had no slot for 30 s gets one from whoever holds the most, and no step is stopped for that
//     earlier. Check: chaos shares, beside a user whose long steps fill the farm.
//
// This check leaves these to the end-to-end tests and the simulator: who gets each single slot,
// that unneeded steps are stopped, the limits, credentials, the sandbox, how long a fault delays a build, restores, and what
// happens after an operator overrules a wait or two histories meet.
package audit
