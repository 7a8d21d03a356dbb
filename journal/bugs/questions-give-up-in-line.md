# A question that waited its turn for a minute failed

**Found by** a tester of the system's limits. It had been seen once before, and put down to cells, which play no part.

**How it showed.** Of about 120 `quarry steps` commands for builds of 500,000 steps, up to 72 exited with 69: "the leader has not answered".

**Cause.** The leader said nothing while a call waited, and the client takes a minute of that for a lost call. Large questions that waited for memory also held all eight places, so small ones, pins and the look for a build of hits waited behind them.

**Fix.** A call that must wait gets its response header at once, with a mark. The client then waits for the first message without a limit. It still notices a leader that dies or is replaced, as any call does. A large question leaves its place while it waits for memory.

**Why a header.** Empty batches would serve only `steps`. Most questions are single calls, which can send nothing else before their answer. gRPC shows a single call's header only at its end, so users' connections to schedulers have a stats handler. Those between nodes have none.

**Cost.** None that was measured. A client of 0.10 still gives up.

**Tests.** `TestACallThatWaitsItsTurnIsNotGivenUp` and `TestHeavyQuestionsThatWaitLeaveTheirPlacesToLightOnes`.
