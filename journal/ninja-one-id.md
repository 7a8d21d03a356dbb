# One id for one `quarry ninja`

**Problem.** Edges on the user's machine come between those on the cluster, so one command submits several builds, its rounds. It printed the last one's id, and `why` answered "has no step" for the edges of all others. The list of builds had a row for each round.

| option | why not |
| --- | --- |
| One build whose recipe the client extends | The ledger and the evaluator would need a build that waits for a client, and a rule for one that has gone. |
| A last build with the steps of all rounds | All are hits there, so `why` would say "did not run". It also costs an evaluation on every command. |
| Each reader joins the rounds in the client | Six commands and the dashboard would each do it. |
| **A label on each round, and the leader's answers join them** | Chosen. Nothing that decides or stores has changed. |

The first round has the label `quarry.part-of=`, and the others add its id. So the search for the parts goes back through the user's builds, and stops at the first. Builds without the label cost nothing.
Any part's id stands for all. The one that is printed and listed is the first, so it does not change while the command runs.

## The command's end

At first the whole had its newest round's state. That was a wrong answer: `wait` and `builds` said "succeeded" between rounds, and after a script had failed on the user's machine.

| option | why not |
| --- | --- |
| `wait` refuses every such id, and `builds` shows no state | The list would never say whether such a build worked. |
| A build that stays open while the client lives | It needs a lease on clients, in the ledger. |
| **The command submits one more, empty build, whose label `quarry.end-of=` holds its failure** | Chosen. Nothing that decides or stores has changed. It costs one submission, and only if there was a round. |

Until that part comes, or a round is cancelled, the whole is `accepted`. The leader cannot tell a killed command from one in a long script, so `wait` refuses by name instead of hanging. So does `cancel`, if it finds no round to end.
The leader's `Watch` answers for the whole unless the caller asks for the part, so the dashboard has the same answer.

**Limits.** A command that is [killed with its machine](bugs/ninja-killed-with-its-machine.md) stays `accepted` in the list until its rounds are collected. `builds --state accepted` lists the unfinished rounds, since whoever asks may want to cancel each.

A pin holds one round. On the printed id it succeeded, and the other rounds' outputs and logs went with the retention time. `pin` now refuses such an id, and advises `quarry put`: the files that the user's machine made were never on the cluster anyway.

## The reason for a miss

`--explain` asks the cluster nothing. If the edge has a record, its doubt is the reason. If it has none, either the step is tied to its checkout, or nobody has run it on these files, and `why` can then say what differs.
The advice on `-ffile-prefix-map` counts the tied compiles that the same judgement would let move with the map. It comes once, at the end: under `--explain`, or unasked from 20 new compiles on.

**Tests.** Those of `test/e2e/ninja_insight_test.go`.
