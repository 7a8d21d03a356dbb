# Questions failed at once without a cache

**How it showed.** For 6 s the leader reached no cache node. Each `steps` and `logs` of that time exited with 1, though the manual has every command try for 60 s and then exit with 69.

**Found by.** `tools/chaos` with seed 27015102, which a tester of the promises ran.

**Cause.** The leader gives up on a question once all cache nodes are dead, or too few can stamp, so that the dashboard can say so. Clients took that for a final answer.

**Fix.** The leader marks both errors as those of an unavailable cache. The client asks again for 60 s, of whoever leads by then, and exits with 69. The dashboard is still told at once.

**A wrong guess.** The first fix covered only the scheduler's own service. `logs` uses another, which the test showed.

**Cost.** With the cache down, a person waits a minute for the message. Each try has the leader begin to evaluate the build again. Unmeasured.

**Tests.** `TestQuestionsWaitAMinuteForTheLeadersCache`. `TestAStepWhileNoCacheNodeAnswers` expected the 1, and now expects 69.
