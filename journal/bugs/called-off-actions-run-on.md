# Actions that were called off just before a failover run on

**Found by** a tester of the gateway. It is open.

**How it shows.** With several cells, they keep their slots until they end, or their whole invocation does.

**Cause, as read.** The cell keeps their wants, and the new leader hears only of those that still have a caller.

**A fix to try.** Withdraw a want that no new owner has stated in time.

**Test.** None yet. The tester's script showed it in three runs of three. On another machine it then passed four of four on this tree, and one of one on 0.10, so it depends on an order that it does not make certain.
