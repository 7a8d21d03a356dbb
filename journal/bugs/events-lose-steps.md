# Events left out steps that ran, or called them `stopped`

**Found by.** The tester of the promises.

**How it showed.** After a failover, in a build that had also made collected outputs again.

**Cause.** The client asked for `steps` only if it had counted fewer runs than the result had. It counted reruns, which the result calls cached. It also gave that question up after 10 s, in silence.

**Fix.** It asks unless the build was all hits. If it gets no list and may have missed something, the command says so and fails.

**Cost and limits.** One listing at the end of a build with `--events`.

**Tests.** `TestEventsCatchUpThoughRerunsWereHeard`.
