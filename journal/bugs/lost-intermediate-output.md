# `steps` listed a lost output that only a hit named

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

**Fix.** `steps --json` already asked the cache about its logs, and now asks about its outputs too. One that is gone is also in `lost_outputs`, so the line says that it cannot be fetched, whatever the build's size.
And a build ends with one question about its own outputs, which has room for about 256 digests. If the outputs of all its steps fit, it asks about those too, and reruns for what is gone.

**Limits.** A larger build does not look, since that would cost 40,000 look-ups in every cached build, for a loss beyond the bounds of the promises. Both questions are about an output's own blob, not the files in a directory, and neither reads the bytes.

**Cost.** No round trip more. Up to 256 more digests in a small build's last question, and one for each output in a listing's. Not measured.

**Test.** `TestABuildMakesAgainALostOutputThatOnlyAHitNames`.
