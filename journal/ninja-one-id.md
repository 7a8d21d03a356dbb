# One id for one `quarry ninja`

**Problem.** Edges on the user's machine come between those on the cluster, so one command submits several builds, its rounds. It printed the last one's id, and `why` answered "has no step" for the edges of all others. The list of builds had a row for each round.

| option | why not |
| --- | --- |
| One build whose recipe the client extends | The ledger and the evaluator would need a build that waits for a client, and a rule for one that has gone. |
| A last build with the steps of all rounds | All are hits there, so `why` would say "did not run". It also costs an evaluation on every command. |
| Each reader joins the rounds in the client | Six commands and the dashboard would each do it. |
| **A label on each round, and the leader's answers join them** | Chosen. Nothing that decides or stores has changed. |

The first round has the label `quarry.part-of=`, and the others add its id. So the search for the parts goes back through the user's builds, and stops at the first. Builds without the label cost nothing.
Any part's id stands for all. The one that is printed and listed is the newest, since `wait` gives only that build's own result, and an earlier round may have failed for want of a header that a later one got. Rounds are submitted one at a time, so that client and leader agree on the newest.

**Limits.** The cluster does not learn of a failure on the user's machine, so such a command is listed as its last round ended. `builds --state accepted` lists each round, and `wait` is of one, so it can report success while the command goes on. `cancel` tries every round, since the newest may end first; between rounds it finds none to end.

A pin holds one round. On the printed id it succeeded, and the other rounds' outputs and logs went with the retention time. `pin` now refuses such an id, and advises `quarry put`: the files that the user's machine made were never on the cluster anyway.

## The reason for a miss

`--explain` asks the cluster nothing. If the edge has a record, its doubt is the reason. If it has none, either the step is tied to its checkout, or nobody has run it on these files, and `why` can then say what differs.
The advice on `-ffile-prefix-map` counts the tied compiles that the same judgement would let move with the map. It comes once, at the end: under `--explain`, or unasked from 20 new compiles on.

**Tests.** Those of `test/e2e/ninja_insight_test.go`.
