# Evaluating a build

## The problem

Two hundred builds of 40,000 steps share nearly all of their steps, and the graph of each is known only as its
generators finish. Other queues lose dependents when they move a waiter from an unresolved step to its resolved form,
or when the process that held the waiters dies.

## What we chose

- **Each build is evaluated alone**, and builds meet only at resolved identities. Nothing about a graph is stored.
- **A waiter holds its whole reference**, and walks it again from the start when it is woken. The first sketch had a
  node for each prefix of a chain (`g^out`, `g^out^gen`, ...). Walking again costs a few look-ups for each `^`, and
  needs no such nodes, so there is no chain to cut short and nothing to migrate.
- **One instance of a recipe for each digest in a build.** A generator that emits itself then waits on itself, and is
  found when nodes are pending but none waits for a builder or a fetch. The price: a cycle is reported only after the
  build's other steps have ended. A search on each new edge would report it sooner, but 40,000 waiters on one generated
  output would each pay for it.
- **The graph is a state machine, and its driver is plain blocking code** behind one interface. A second state machine
  for fetching, storing and recovering would have been several times as long. Tests run each driver as a coroutine, so a
  seed still fixes the order of events.
- **Lost bytes restart the evaluation**, with the entries above the lost blob distrusted. This is the same path as
  `--check`, and needs no record of where each input came from. It costs one evaluation for each level that was lost.
- **`quarry steps` evaluates again** instead of storing 40,000 lines for each build, which at 9,000 builds a day would
  be 45 times the rows of the trace.
- **A step without a command stores its directories from the scheduler**, in a batch before the next wants go out. Waiting
  for each store would make a chain of 100,000 such steps take 100,000 fsyncs in series.

## How we know that it is right

`test/model` makes random families of recipes, with generators three deep, bad selections, conflicts and cycles, and has
a naive recursive interpreter with its own merge. Eight overlapping builds for each of 400 seeds must match it in
outputs, failure names, runs and listings, also with a library that forgets at once and with a trace that is never hot.

## Making a hit cheap

The first version hashed each step's inputs, looked the hash up for an identity, and looked that up in the trace. With a
node, an agenda item and two name searches besides, 40,000 hits took 200 ms (`BenchmarkAllHits`; a busy machine, one run each).

| change | ms | why |
| --- | --- | --- |
| Pages remember each step's last inputs and entry, and each reference's target. Steps are visited by bounded recursion. | 38 | Commits share pages, so a hit is a comparison of pointers. |
| That memory holds a copy of the entry, in one allocation. | 20 | The profile was three cache misses in a row: entry, outputs, name. |

This is safe because it compares the resolved inputs themselves. It remembers nothing by a hash from before resolution, so
`--check` and listings still see every step. An entry counts for one epoch, and a new term looks it up again.

A wrong guess: letting builds share "this step is not in the trace", to skip the look-up on disk. The property test ran steps
twice at once, because an entry can be recorded and leave the hot set while that note stands. It was removed before it was committed.

## A crowd of cold builds

In the baseline's cold storm, 200 builds each kept a waiter on each of 40,000 steps: 4.9 GiB, and 182 s of scheduler CPU
where one build takes 30.

- **Admitting fewer builds at once** would bound that, but a small build would then wait behind large ones. Not built.
- **Holding back** was chosen. While all builds together have over about 240,000 wants out, a build with over 1,900 stops
  expanding until some are answered. Later builds then find most steps done. The price is that their own new steps may be found
  late, and that a held build cannot order what it has not seen.
- A build with over 512 wants out hears answers every 10 ms, not at each commit.
