# With several cells, steps got backups though they were slow everywhere

Found by a fault scenario, which counts every run.

**How it showed.** An edit made 900 trivial steps sleep for a minute, on three builders in three cells, while all schedulers were restarted three times. Once, on a loaded machine, 72 steps ran twice.

**Wrong guess.** The restarts looked guilty: a roll call or a greeting that gives up too early would also run a part of one builder's steps again. But in ten restarts, some under load, every builder was back and every cell had greeted within 0.2 s.

**Cause.** The [rule against needless backups](needless-backups.md) compares a late run with the same command on the other builders, but it saw only those of its own cell. A cell with one builder saw none. On a loaded machine a few of the trivial steps had once taken over 0.1 s, so they had a vote, and made a straggler of their builder. Its steps then got backups in the other cells' spare slots. With six such steps staged, and no restart at all, the real program ran 60 backups. The log of the first sighting was not kept, so that it had this cause is inferred from the count and the conditions.

**Fix.** Each cell tells the others once a second which commands are late on its builders, and how much its runs have lost to full processors. A run that is still going has no vote and no backup until every other cell has spoken since it was found late.

**Tests.** `TestStormsOfAnEditThatSlowsEveryBuilder`, in `test/sim`. Without the fix, 8 of its 15 seeds fail.

**Cost.** With several cells, a backup and the rest of a slow builder come up to a second later.

**Rejected.** Letting the lender refuse a backup while the command is as late there. That needs no new message, but one lender is not half of the farm, and the votes would still rest a sound builder.

**What remains.** A command that is not spread fills its home cell before it borrows. While it is late on one builder and runs on no other, nothing tells it from a slow builder, so it gets backups until those are late too. In the staged run that was 7 and 13 steps. The promise allows that, since the likes were quick wherever they have run.
