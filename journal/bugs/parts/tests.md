# Tests

## What its bugs taught

- **A test can pass for the wrong reason.** Some skipped unseen, excused too much, or replayed nothing. Planting a bug shows whether a check can fail.
- **Tests share the machine.** One that wrote under `/usr` changed the system image of all others, and ports were taken between a check and a use.
- **A failure under load is a bug until it is explained,** in the product or in the test.

## The bugs

| bug | cause or cure |
| --- | --- |
| [Draining and repair had no direct tests](../drain-and-repair-tests.md) | Twelve planted bugs now each fail one. |
| [A test demanded more of one copy than the cache promises](../one-copy-test.md) | A reader need not wait for the late holder of a blob that was never durable. |
| [A test of narrow links failed once under load](../repair-counted-as-a-repeated-read.md) | Its count can no longer include repair. The cause is inferred. |
| [The simulator excused `builder_lost` after any five leases](../simulated-losses.md) | It follows what became of each. |
| [A seed's replay ran nothing](../replay-of-no-seeds.md) | Shares of the seeds round up. |
| [The judge knew one image](../judge-knew-one-image.md) | A check's difference may be of an earlier one. |
| [A test counted background syncs](../background-syncs-counted.md) | It leaves out the index's. |
| [Tests could skip in CI](../silent-skips.md) | One test demands what they need. |
| [A test of the tracer could hang](../early-sigcont-in-a-test.md) | It waits for the stop itself. |
| [The tests changed the system image](../suite-changes-image.md) | gdb wrote under `/usr`, and tests skipped unseen. |
| [A test wrote its depfile to `/d`](../depfile-at-the-root.md) | A dash is part of a variable's name. |
| [A test's node found its port taken](../ports-of-a-test-network.md) | The claims ended with `up`. |
| [The test of released data failed when a stored port was in use](../stored-ports.md) | Cache nodes take the new key before their addresses change. |
| [A marked script passed on any failure](../mark-matched-itself.md) | Its symptom was found in the mark itself. |
| [A banner moved the chart under a test's mouse](../banner-moved-the-chart.md) | The test pins the chart. |
| [A forgery needed a job that the run had not drawn](../forgery-needed-a-flawed-job.md) | It forges the failure too. |
| [A script took an old `ready` for the new one](../stale-ready-line.md) | It must remove the old log first. |
| [Three tests of stalls failed on a busy machine](../tests-of-stalls-under-load.md) | the tests were wrong |
| [The chaos tool asked too late about a superseded build](../superseded-build-forgotten.md) | fixed |
| [A call was given up at the instant of its answer](../answer-at-the-watchdogs-look.md) | The caller leaves the line itself. |
| [A cache node passed over the probe that recorded it](../probe-before-the-first-plan.md) | It plans before it serves. |
