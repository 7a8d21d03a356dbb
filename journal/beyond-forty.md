# The way to 174 builds a second and 10,000 builders

**Outcome.** Today's design ends at about 30 builds a second on machines of 8 cores, because every scheduler applies every result. The next step is to divide the trace as the cells are divided. Nothing on this page is built.

## What a step costs

These come from [ten schedulers on separate machines](capacity-of-schedulers.md), with 1,000 stand-ins at 28 builds a second, which was 28,500 steps a second. It is one run, on processors about half as fast as the development machine's. Its evaluators still [collected garbage too often](jobs-of-schedulers.md#what-it-gave). The last two rows are what hosts and evaluators took beyond an idle follower.

| work | who does it | µs a step | cores at 40 builds a second | at 174 |
| --- | --- | --- | --- | --- |
| applying results | **every** scheduler | 60 | 2.9 each | 13 each |
| of which on the ledger's one loop, by the clock | **every** scheduler | 10 idle, 25 beside other work | 0.5 to 1.2 of a loop | 2 to 5 loops |
| ordering them, and sending them to nine followers | the leader | 30 more | 1.5 | 6 |
| cells, and their streams to builders and owners | hosts, together | 260 | 13 | 55 |
| evaluating, and the owners | evaluators, together | 600 | 29 | 128 |

The last two rows divide among machines. The first two do not, and so ten schedulers were no quicker than five. At 40 builds a second an 8-core machine has five cores left for its job, and at about 110 it has none. The loop is full sooner: results come in bursts of twice the mean, and each hop of a build waits for that loop on a host.

On one machine of 32 cores, with only rebuilds, a follower that did nothing else took 27 µs a step. A leader without a cell took 60 µs, at about 49,500 steps a second. That is one run: in two others the leader still had cells. The aim was 40. By the profile, finished bytes from the cells would save about 8, and the rest is messages and wake-ups. I did not build that, since the leader was never what was full. At d49e7ff8, three runs gave 46, 43 and 57 µs, at 45,100, 46,400 and 36,300 steps a second. [Other options of the database](recording-a-result.md#the-cost-of-following) gain nothing.

## The steps, in their order

1. **Take storing off the ledger's loop.** Inserting into the database is 30% of the loop's CPU, and the loop also stands still during each sync. With Raft's asynchronous writes, and a writer beside the loop, it should reach 40 to 50 builds a second. The rules for old disks must then wait for syncs that they now take for granted.
2. **Divide the trace by route.** Each range of routes gets a Raft group of three hosts, which also host its cells. A result is proposed, applied and answered within that group, and never passes the leader. The first group keeps builds, members and the table, which is under 1,000 facts a second. With eight groups, each applies 27,000 steps a second at 174 builds, which is what one group has carried.
3. **Let evaluators ask for entries.** They no longer follow any trace. A miss of the memo cache becomes a want, which the home cell answers from its trace, as it does today for a follower that lags. A cold evaluator then pays a round trip for each level of the graph, and not for each step.
4. **Give facts an order across groups.** Today one index says whether an entry came before a build, a quarantine or a lapse. Each group would log the first group's index from time to time, and stamp its entries with the last that it has. A build's end must be confirmed in each group whose entries it has used. This is the hard part, and the model in `test/spin` must come first.

With those, 174 builds a second need the leader's group, 24 hosts in eight groups, and about 20 evaluators at three quarters of their cores. Evaluation is then the largest cost. Much of it is repeated, since each evaluator that meets a rebuild identifies all of it. To share that, a page of a recipe would need a home, as a step has.

## 10,000 builders

At 7 builds a second, 10,000 stand-ins took a follower from 2.1 to 2.7 cores, and the added p99 from 2.4 to 5.2 s. That was before each scheduler had one job. An idle builder sends four heartbeats a second to its cell, and hears from the leader twice a second.

| what grows with the builders | at 10,000 | cure |
| --- | --- | --- |
| heartbeats | 40,000 messages a second, among the hosts | none is needed with 24 hosts |
| the leader's standings and seats | 20,000 messages a second, and 20,000 open calls | A builder hears of the leader from its host. |
| cells | 16 by themselves, of 625 builders each | Raise that bound to the table's 64. Their census then takes 2,000 streams, so send one for each pair of hosts. |
| a division | all builders connect again | End only the cells whose routes change. |
