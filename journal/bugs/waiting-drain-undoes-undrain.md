# A drain that still waits undoes a later `undrain`

**Found by** a tester of the leader's fixes. It is open.

**How it shows.** `cluster drain` waits for a long step, and `cluster undrain` exits with 0 in another terminal. The first command drains the builder again. Release 0.10 does so too.

**Cause, as read.** Each poll of `client.Change` is a whole order. The first poll after the `undrain` is refused, and then sent again with the new stamp. Only orders for cells and zones tell polls apart, by `TakenIn`.

**A fix to try.** Set `TakenIn` for drains too, and end the command with 2 if the node no longer drains. Cache nodes' drains, and `add-*` against `remove`, poll in the same way, and were not tried.

**Test.** `TestADrainThatStillWaitsUndoesNoLaterUndrain` is marked.
