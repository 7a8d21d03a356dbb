# A forgery needed a job that the run had not drawn

**How it showed.** `TestPromisesHoldThroughFaults` failed once: the judge did not notice a failed step's lost log in a doctored record. The run itself kept every promise.

**Found by.** CI, on a busy machine.

**Cause.** The forgery changed only the steps of flawed jobs, which are about one in eight. That run had time for 19 builds, and its one failure came with a conflict, so it was a check's. There was nothing to change.

**Fix.** The forgery also makes the builds and their steps fail, and demands that the judge names the forged digest. The run's workload, seed and duration are as before.

**Test.** The same. It fails with a judge that passes over failed builds.

**Cost.** None in the product.
