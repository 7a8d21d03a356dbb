# A lost output that only a hit names is not made again

**How it shows.** Someone deletes or damages the object of a step's output in the bucket. A later build hits that step and those after it, and succeeds with right outputs. But `steps` lists a digest that `cat` calls missing.
A build that needs those bytes makes them again, and so does one in a later period.

**Found by.** A tester of the operator's tools.

**Cause.** A scheduler asks about a hit's outputs once in each period, and not at all in the first. Only a build's own outputs are checked each time.

**Rejected, without a trial.** Asking about every hit in every build. A bucket takes a request for each object, and only reading one back shows damage.

**Left to try.** Begin a new `retain.Season` whenever a cache node reports a loss. That helps only once somebody has missed the object. A gateway counts every miss, so a mistyped digest would have all hits checked again.

**Test.** `TestABuildMakesAgainALostOutputThatOnlyAHitNames` is expected to fail.
