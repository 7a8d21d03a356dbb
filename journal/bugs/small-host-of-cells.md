# Waiting steps killed a host of cells that had less memory than the leader

**Found by.** A reviewer of the design, by reading, and then a tester of limits.

**How it showed.** Two followers with a `memory_bytes` of 256 MiB hosted the cells. Seven builds had 400 MB of link targets each in their waiting steps, and a host died for lack of memory.

**Cause.** The leader divided a third of its own memory among the evaluators, as when it held the waiting steps itself. Nothing told it of a host's memory.

**Fix.** Each scheduler tells its own third, and the leader divides the least. It remembers one that is away, since that may return and get a cell. A build's hints and audits follow the same figure.
To go by the present hosts alone would allow more. But wants cannot be taken back, and a cell may move to any scheduler at any time.

**Test.** `TestWaitingStepsFitTheSmallestScheduler`.

**Cost.** One small scheduler lowers the number of steps that may wait in the whole farm, and builds are refused for memory sooner. A build's hints and audits get a part of its evaluator's allowance, which is less than before. A scheduler of 0.10 tells nothing, and does not count.
Each evaluator may still send one step that is larger than its allowance, and a build with very few wants needs no room.
