# A late copy of `unpin` removed a later pin

**How it showed.** A link was cut just as `unpin` sent its request. The client went round through a follower and exited with 0, and `pin` then gave the name other content. When the link healed, TCP delivered the first request. The new pin went, and its content was collected. A late `cluster fetch-from` allowed a prefix again in the same way.

**Found by.** A tester of the record.

**Cause.** `Link.Do` asked only that a call be safe to repeat. These were safe to repeat at once, but not after a later command.

**Fix.** Each copy of a call that changes something names its command, its number and what it last heard from the leader. The leader turns away one that has been overtaken. [The design](../late-copies.md) has the options and the costs.

**Test.** `TestALateCopyUndoesNoLaterCommand`, and those of `rpc/order`.

**Cost.** No round trip for an ordinary command. It takes both a client and a leader of this release.
