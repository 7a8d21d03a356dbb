# Checks stayed on a crippled follower

**Found by.** A tester of the fix for [moves that fed an overload](moves-feed-the-collapse.md). No release had it.

**How it showed.** 120 builds with `--check` ran, and one follower's link fell to 64 kbit/s, or it was cut from the cache. The other two schedulers were nearly idle. The last build ended after 29 to 43 s, where 0.10 took 8 to 11 s.

**Cause.** An evaluator that lives is dismissed only once it has at most 16 builds, and until then its builds are passed on. That skipped checks, so with more than 16 of those the count never fell. Only 20 s without any progress ended it, which one that crawls never reaches.
Ordinary builds met the same if they had left a follower before, since those were skipped too.

**Fix.** Both kinds are passed on as well, after the others, and like those only to a scheduler that has room. A build that such a scheduler has given up on does not hold up the rest.
The tester's script then took 8 and 11 s with the slow link, and 12 s with the cut, on a busy machine.

**Not chosen.** Dismissing the evaluator once only such builds are left would again send hundreds at once to a scheduler with room for a few.

**Tests.** `TestEveryKindOfBuildLeavesACrawlingEvaluatorOnceAnotherHasRoom` and `TestChecksAreTheLastToLeaveACrawlingEvaluator`.

**Cost.** A check that moves repeats its reruns, as in 0.10. Under overload a build can move more than once. [The design](../moving-builds.md) lists what is left.

**The wrong guess.** The rules for skipping came from moves that are optional: those of a leader's surplus, and of one stalled build. On a crippled follower, staying costs more than any repeat.
