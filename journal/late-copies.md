# Late copies of a request

A client repeats a call by another way when it hears no answer. The network can deliver the first copy after the command has ended, and [that undid later commands](bugs/late-copy-undoes-a-later-command.md). The remedy had to cover every call that changes something, a change of leader, and a command that is killed. It could add no round trip to an ordinary build.

## Options

Only the last was built. The others were dropped on paper.

| option | why not |
| --- | --- |
| Reset an abandoned socket, and look at the context before acting | It only narrows the window. A proxy or a queue can hold the bytes. |
| Make each change conditional in the ledger | Each command needs a read first, and a rule of its own. A refused build records nothing, so there is nothing to compare with. |
| Have the ledger remember each command's number | A refusal would cost a commit, just when the cluster is overloaded. |
| Have the leader remember the highest copy of each command | It misses a command that the user interrupts and gives again, and nothing says when to forget. |
| Have the leader remember when each subject was last changed | A command that waits asks twenty times a second, and would keep a distant client out. All submissions with one key would take turns. |
| **Both of the last two, with a stamp from the leader's standing** | |

## The choice

[Package `order`](../internal/rpc/order/doc.go) has the rules. The stamp does three jobs. Its term means that no memory need outlast a leader. Its count says whether a copy was sent before another command began. And it lets the leader forget, since a copy that is older than its memory is turned away. Clients hear the leader's standing anyway, so the stamp is free. No clock is involved.

A first idea was to mark a subject when a command is answered. But a copy that arrives just before that would wait in line, and then undo the command. So all is decided on arrival.

It is an interceptor at each end, so no handler has a rule of its own. `TestEachCallIsAnOrderOrHarmlessWhenLate` fails for a new call that is on neither list.

## Costs

- A header of 32 bytes on each order, and at most 65,536 commands and as many subjects in the leader's memory.
- One more round trip for a command whose pin, node, setting or `--supersede` group another has just touched. Of several that race, one gets in for each round trip, and they are carried out in turn.
- `unpin` waits for a `pin` of that name which is still stamping.
- A client or a leader of 0.10 works as before, with the bug.
