# What others do, and what we take

## The problem, and the order of work

A queue whose graph grows while it runs can lose a waiter without any error: the build just never ends. Others have met
this, so their code and their bugs are a free list of cases.

The plan was to read first. That is not what happened: the first evaluator and dispatcher were written from the design
brief, which drew on these projects, and this reading was used to check them. So "take" below means that the code agrees
with the source, and that we keep it so. No code or wording is copied. A hash names the version read, which may not be
the newest.

## Resolution

**Nix RFC 62** (`NixOS/rfcs`, `rfcs/0062-content-addressed-paths.md`). Once a derivation's inputs are built, they are
replaced by their content, and the result is looked up before it is run. Many derivations resolve to one, which is early
cutoff. Its "two glibc" case shows two stores with different results for one derivation, mixed in one program.

- Take: resolve, then look up. One result for each identity, for ever.
- Leave: a record for each output, and the dependencies that each must carry. We have one trace, and an entry holds all
  outputs of one attempt, so results cannot mix. Also the rewriting of self-references: every step runs in `/build`.

**Nix RFC 92** (`rfcs/0092-plan-dynamism.md`). An output may be a derivation, and a reference may select through any
number of them. No step waits for another while it runs.

- Take: both. A generator ends before its steps begin, so no slot is held by a step that waits.
- Leave: placeholders in command lines. Our inputs have paths that the recipe chooses.

**Nix's resolution goal** (`NixOS/nix` at 0059835, `src/libstore/build/derivation-resolution-goal.cc`). It makes a goal for
each prefix of each chain, awaits them all, and resolves from their results. If that fails it asks the store, because the
two can disagree. A check is not passed down to the inputs.

- Take: resolving is a stage apart from running.
- Leave: a goal for each prefix, since our waiter walks its whole reference again. Two sources of truth, since our waiters
  wake only from the applied trace. The shallow check, since `--check` covers every step of a build.

**Hydra's queue runner** (the descriptions of `NixOS/hydra` pull requests 1697 and 1836, and the source of `make_rdep`,
`pop_dynamic_rdeps` and `Steps`; not the diff of 1836). Each reverse edge carries the rest of its chain, and a finished
step pops one name. 1836 reports three bugs:

| in Hydra | in Quarry |
| --- | --- |
| Moving dependents to the resolved step gave them empty chains, so the generated work was never scheduled. | Edges never move. A node waits on its identity, and its waiters stay with it. |
| A chain was stored in reverse, which no chain of one name can show. | A reference is never changed, and is read from the left. Random recipes nest three deep. |
| Resolving to a finished step was an error, retried for ever. | A hit and a fresh result end in the same function, `complete`. |

- Take: the longest remaining path goes first.
- Leave: the periodic walk of the whole graph that computes it, and the periodic scan for steps that fell out of the
  queues. Our estimate follows only the first node that needed a step: it is cheap, and can be too short.

**Build Systems à la Carte.** We did not open the paper. We read its authors' model (`snowleopard/build` at 0055d87,
`src/Build/Trace.hs`) and a reader's notes (brain.jaredweakly.com, "Constructive Traces"). A constructive trace maps the
hashes of a task's direct inputs to its result. A deep one uses only the sources, so it skips the steps between, but has no
early cutoff and needs determinism.

- Take: constructive traces, with a scheduler that suspends a step until its inputs are known.
- Leave: deep traces. The task's name in the key, so that equal steps of different recipes meet. Several results for one
  key: a second one is a conflict.

## Structure and testing

| source, and what we opened | what it does | take | leave |
| --- | --- | --- | --- |
| etcd raft 3.7.0: `doc.go`, `rawnode.go`, `testdata/checkquorum.txt` | The caller does all storage and sending. Scenarios are text files with transcripts. | `RawNode` itself, and its shape for the dispatcher: events in, effects out. | Transcripts. Our cases are Go tests that assert outcomes, and survive a change of order. |
| TigerBeetle: `docs/TIGER_STYLE.md` at 0a05bc3, and the simulator's `transition_to_liveness_mode` (excerpts only) | Bounds everything. After the faults it heals one quorum, leaves the other faults in place, and demands progress. | Limits on each build. Seeded faults, then convergence, for the ledger. No simulator runs the whole cluster yet. | Static allocation. Crashing on every broken assertion: one recipe would kill each leader in turn. |
| Pebble 2.1.7: `commit.go`, `vfs/mem_fs.go` | States its invariants before the code. Clones a file system as a crash would leave it. | Both. The ledger's and the cache's tests use that file system. | Nothing, but note that a write can be read before it is synced. |
| Buildbarn: `bb-storage` at 068d214, `completeness_checking_blob_access.go` | A small decorator that makes a hit a miss if any of its blobs is gone. | One storage interface. An entry does not prove that its bytes exist. | A check on each hit, which is a round trip. We check a build's outputs at its end, and rerun a producer when a builder misses an input. |
| BuildKit at 0b78adc: `solver/scheduler.go` | Merges edges whose keys meet by moving their pipes. Fails an edge that has waiters and waits for nothing. | The check, for the whole graph: pending nodes with nothing outstanding fail as `cycle`. | Moving edges, which is where Hydra went wrong too. |
| Tailscale at 0593062: `tstest/deptest/deptest.go` | A test fails if a package imports what it must not. | Small packages whose docs state their guarantees. | Nothing on purpose. We had no such test when this was written. |
| n2 at 0166391: `src/work.rs` (first two thirds) | One state for each step, changed in one function that also keeps the counts. | The same, in the dispatcher's `setState`. | Recursion, and looking at all of a step's inputs when one finishes. We have chains of 100,000 and steps with 40,000 inputs. |

## What the check found

We expected a lost waiter in the evaluator, and found none. The faults were in waiting for resources, which none of the
bugs above is about. Each was reproduced with a throwaway test, on the packages as of a7347c4:

| case | what happened |
| --- | --- |
| A step needs two slots, and two builders of two slots are half busy. The one that it did not reserve empties. | The step stayed with its reservation, and the empty builder stayed idle. |
| Steps of 8 cpus wait for the one large builder. Another user wants one slot, and a small builder is idle. | Nothing started in 30 simulated seconds. |
| A builder comes back after a failover, with a timeout from the last term. | It failed a later build, and aborted that build's healthy attempt. |
| An evaluation waits for memory, and another shrinks to nothing. | The first was not woken. |
| One step has many bad selections into a recipe that is already loaded. | A suggestion was searched for each: 32 ms for 500, 105 ms for 1,000, 459 ms for 2,000. |
| A dropped build had named 100,000 platforms. | Their pools stayed, and each later flush took 4.9 ms. |

All six are fixed. A reserved step now takes the first builder with room, a build whose next step is too wide is passed
over for that round, and a failure counts only from a builder that the new leader was still waiting for.
