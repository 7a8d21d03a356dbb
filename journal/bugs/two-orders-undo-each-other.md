# Two `cluster cells` commands undid each other

**Found by.** A tester of the core.

**How it showed.** `cluster cells 48` and `cluster cells 64` overlapped. Neither returned, and no step started. One run had 2,564 divisions in 82 s.

**Cause.** A client repeats a request for a change every 50 ms until it is complete, and the leader took each repeat for a new order. Two `set-zone` commands that named one node did the same, with a new list of members each time.

**Fix.** The leader answers with its term once it has taken an order, and the client sends that back. The leader of that term then only says how the change stands, or that a later command has replaced it.
A new leader takes the order once more, since the last may not have recorded it. So commands can undo each other once for each election, and nothing new is stored.

**Rejected.** *Beginning no division until the last is steady.* The commands would still take turns until one happened to ask at the right moment, and an order that cannot settle would keep out the one that corrects it.

**Test.** `TestAnOrderThatALaterOneHasReplacedEndsAndSaysSo`.

**Cost.** One field in the request and one in the answer. It needs both ends: a client or a leader of 0.10 behaves as before.
