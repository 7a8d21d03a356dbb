# Bugs that could lose data, hang a build or give a wrong answer

Each was in code that passed its own tests. The recorded check found none, on one machine or on 31: reading found most
of them before it ran, and the simulator two more.

| bug | cause | found by |
| --- | --- | --- |
| A wide step waited for ever, or blocked its pool. | Its reservation could not move, and a stuck attempt never freed its slot. | Review; see [prior-art](prior-art.md). |
| A later build failed for a builder's pause. | A timeout from before a failover was believed. | Review. |
| An evaluation waited for memory that was free. | Only a release woke waiters, not a shrinking. | Review. |
| A build with a huge list of outputs hung. | The ledger dropped the oversized fact, and nobody noticed. | Review. |
| An upload could be marked whole on old receipts. | A repeated key was answered before its receipts were checked. | Writing the client against the ledger's rules. |
| A damaged input could give a wrong trace entry. | A builder's cached files were audited only now and then. | Its author; see [builder-damage](builder-damage.md). |
| Eight merge bombs held a scheduler for over 45 s. | Merging was bounded for each step, not for each turn or in memory. | Trying the limits; see [limits](limits.md). |
| A bare majority never elected a leader. | Blank witnesses never counted. | The simulator; see [simulation](simulation.md). |
| Lost bytes below a settled tree were not rebuilt. | The rerun trusted the mark. | The simulator. |
| Remembering which outputs had been seen in the cache let a build succeed with lost files. | Nothing told the scheduler of the loss. | The evaluator's property test, before it was committed. Now the first 256 blobs are always asked about, and a cache node's change of state forgets the rest. |
| A build in a crowd could wait for ever. | Whether it was held back was asked twice, and other builds could change the answer between. It then waited for steps that it had not asked for. | Review; a test with a changing crowd hung 6 runs of 10. |
| Every bounded table kept up to 128 values of any weight, such as whole recipes. | Each generation of each shard holds at least one. Heavy values now share one shard. | Review. |
| A library of 8 MiB kept 25 MiB after 80 builds, and grew with each. | A remembered resolution pointed into the directory from which a file was selected. | Review. |
| A build failed with `cache_unavailable` though a rerun would have made the bytes. | A remembered merge named a lost file, and the directory that tied it to its step was lost too. | The evaluator's property test, once a library of no size really forgot. |
| Flipping a file under a running step gave a wrong trace entry. | Copies of small inputs were not guarded. | Real processes under load; see [builder-damage](builder-damage.md). |
| A stopped supervisor held its steps until it was continued, and then they were a `timeout`. So were steps on a briefly frozen disk, or under a stopped init. | Nothing tested the sandbox before a fault, and the timeout ran through a stall. | Real processes under load; see [stuck-builders](stuck-builders.md). |
| A SIGKILL from outside was `step_failed`. | Every signal counted as the step's own. | The same trial. |
| An entry's outputs could be on one disk with every cache node synced. | A wiped node repaired once its incarnation was applied, not confirmed. A scheduler's lost disk took that fact back, and an old receipt counted. | Review, then a simulator scenario; see [simulation](simulation.md). |
| The ledger could go back to a cache node's earlier incarnation. | A probe's answer was proposed in whatever term had begun since. | Review; no run reached it. |
| Sixty paused readers took a cache node to 13 GiB. | gRPC queues answers without limit. | Review, then real processes; see [limits](limits.md). |
| `steps` said that a build had not ended, just after its end was reported. | A deposed leader with a full disk answered without a barrier. | The recorded check on separate machines. |
| Steps waited up to 10 s each beside an idle builder, for the rest of a leader's term. | A builder counted as still staging a name until a heavy step of that name succeeded on it. A failure, a cancellation or a light step of the same name never ended that. | Review. |
| After clock jumps, nodes refused each other and builds failed with `cache_unavailable`. | Renewals were dated ahead, and a verdict of expiry stuck to its connection. | The recorded check on separate machines; see [credentials](credentials.md). |
| `steps` failed for a build that had just been cancelled. | It had hit a collected directory, and the listing gave up there. | The recorded check on separate machines. |
| A dead blob outlived its collection by a period. | Repair was copying it as the horizon passed. | A test of collection, under load. |
| `quarry ninja` deleted a file that the user had saved in an edge's output directory. No release did. | All else in a directory that an edge made was taken for a leftover, and clearing that directory removed leftovers. | [Review](plain.md#the-closing-review). |
