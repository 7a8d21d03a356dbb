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
