# A call was given up at the instant of its answer

**Found by** a run of all tests on a busy machine of 8 cores.

**How it showed.** `TestACallThatWaitsItsTurnIsNotGivenUp` failed once: a list that had waited its turn for five minutes ended with "the leader has not answered".

**Cause.** gRPC's reader took the call out of the line when a message came, a moment before the caller had that message. A watchdog that looked in between found the call neither in line nor answered. The test's clock makes both happen at one instant. On Linux a real client is saved by the connection's recent bytes.

**Fix.** The caller leaves the line itself, once its watchdog has ended. It costs nothing.

**Test.** That test, which shows it only by chance.
