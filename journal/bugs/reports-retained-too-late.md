# A cancelled build lost its reports early

**How it showed.** An ordinary build shared a test's run with a build that had `--retain 1s`, and was then cancelled. The test's report was gone after 55 s of a retention time of 140 s.

**Found by.** A tester of the cache nodes and builders.

**Cause.** A build retained outputs and logs before each wait, but reports only when its evaluation ended. A cancellation ends a build without its evaluator.
The same held for the reports of hits, and for those of the failures of a build that keeps going. No build retained a failure's log at all.

**Fix.** `retain/roots.go` has the one list of what an entry or a failure refers to, and builds and pins both go by it. A build retains all of that before it waits. It still makes sure that the reports are whole only at its end, since that may rerun steps.

**Not chosen.** To retain only the reports of backdated entries would have mended this case, and left the hits of a cancelled build as they were.

**Tests.** `TestABuildRetainsTheReportsOfABriefBuildsRunBeforeItWaits` and `TestABuildRetainsWhatItsFailuresLeftBeforeItWaits`.

**Cost.** The first build of a period walks its hits' reports twice. A failure's log costs one call to the cache before its build ends. A step that has just passed, and is not backdated, costs nothing more.
