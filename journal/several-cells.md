# Several cells

**Outcome.** A farm is divided into cells, which any scheduler may host and which outlast a leader. Their number follows the builders. A change of it is a failover of all cells at once, so it needed no protocol of its own. Cells lend each other builders, and that keeps priorities and fair shares whole. What this gains at full load is not measured here.

## The problem

One dispatcher's loop carries about 10 builds a second, and the aim is 40. [The seams](cells.md) let a cell run apart from the leader. But the ledger's rows, the choice of a platform's image, the fair shares and the builders' streams all still assumed one cell.

## Changing the table

An identity must run once, also while its route passes from one cell to another.

| way | why, or why not |
| --- | --- |
| The old cell passes on wants for a range until its running steps have ended | It needs no pause. But for a while two cells know one step, and each kind of message needs a rule for that time, also after a crash of either. |
| Drain the range first | A step may run for an hour. |
| **End all epochs, record the table, and begin new ones** | Builders and owners already state everything again to a new epoch, and the simulator already tests that. It costs a pause in which no step starts. |

The third is built. It needed one addition: a lease's token carries its step's route, in place of its cell's number. So under any later table, the cell that has the builder knows whose lease it is, and treats it as a loan. A new epoch hands out nothing until each other cell has greeted it with those leases, or 10 s have passed.

Because of the pause, a division that nobody ordered waits up to 30 s for an idle farm. Leases from before an upgrade have no route, so the first division waits for those to end.

A builder moves alone, with no division, and only when it is idle.

A command that takes a quarter of a cell's slots or loop for 10 s, such as a configure step that every build runs, is spread by identity. That is a division too. Any user can cause one, so there is at most one in five minutes.

## What is shared across cells

**Builders.** Each cell sends the others a census of its pools. So each knows whether some other cell has a builder for a step, and all judge a platform's image alike. The first cell proposes it. The plan had the leader do that, but the rules were in the dispatcher, and would have had to be written twice.

**Slots.** At first a step borrowed only if no builder of its own cell could ever run it. That leaves slots idle, since a small build's steps fall unevenly on the cells. Now a cell offers its spare slots. And a step that has waited 0.5 s behind other users or lower priorities stands in another cell's line as well as in its own.

The first limit on such requests began at one and doubled. Two users then settled at shares of 0.34 and 0.44, where each should have half. Now one request probes, and then up to half of the lender's slots may be asked for. The test demands 0.45 to 0.55.

## Hosts

The only cell of a farm stays with the leader, which saves a hop for each result. Several are dealt out among the schedulers, and with four others the leader takes none. A cell that is silent or lags for 2 s is replaced, and its host gets none for a time.

The plan had the ledger check each of a cell's facts against its appointment. That proved needless. The appointment is a fact, so the next leader knows which epochs live, and `Leader.Record` still refuses the facts of all others. A cell keeps its facts until they are applied, and sends them again. It stops no step while there is no leader, and ends after 15 s without one.

Everybody who needs a cell can reach the leader, if need be by a relay. So a cell that another cannot reach moves to the leader. So does the cell of a builder of 0.9, which knows no other place.

## What it costs

In a profile of a farm with seven cells in the leader's process, at 4 builds a second, the cells' loops took 17 s of CPU in 20 s. That is 0.12 of a core for each. A quarter of it answered watchers. The census, the offers and the facts took under 0.5 s together.

## Wrong guesses, and what the tests found

- A lender stopped the borrowed steps of a home whose stream had broken. They must run on, as a builder's steps do through a failover.
- A step that had failed on every other builder of its cell waited for one that was resting, and never borrowed.
- A silent lender, and a borrowed builder that left with notice, each counted as a lost builder against the step.
- While all epochs awaited their appointments, owners got no map of the cells, and dropped their wants.
- I thought that each cell could keep priorities by itself. A check from outside showed an urgent step waiting 40 s in a cell full of long steps, while other cells gave slots to lower ones. With the second line it waits about 1 s.
- An audit ran on the builder that had made the entry, when that was the only one of its cell.

## Beyond 40 builds a second

See [the way to 174 builds a second](beyond-forty.md).
