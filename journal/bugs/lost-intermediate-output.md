# Open: a lost output that only a hit names is not made again

**How it shows.** Someone deletes or damages the object of a step's output in the bucket. A later build hits that step and those after it, and succeeds with right outputs. But `steps` lists a digest that `cat` calls missing.
A build that needs those bytes makes them again, and so does one in a later period.

**Found by.** A tester of the operator's tools.

**Cause.** A scheduler asks about a hit's outputs once in each period, and not at all in the first. Only a build's own outputs are checked each time.

**Rejected, without a trial.** Asking about every hit in every build. A bucket takes a request for each object, and only reading one back shows damage.

**Tried, and not kept.** Each loss that a cache node reported began a new `retain.Season`, in the first period too, and earlier receipts no longer counted.
The test then passed 3 of 4 times, and 4 of 4 with a pause of 3 s after the `cat`, since the leader hears of a loss only at its next probe. Five plain builds began no season.

That does not mend the bug. Nobody knows of the loss until a `cat` has missed the object, so the first listing is as wrong as before, and the next build may be too.
And a gateway counts every miss, so each mistyped digest would have every hit of the next builds stamped again, with a request for each object. That cost was not measured.
A whole fix has to ask about every hit in every build.

**Cost.** None, since nothing was changed.

**Test.** `TestABuildMakesAgainALostOutputThatOnlyAHitNames` is expected to fail.
