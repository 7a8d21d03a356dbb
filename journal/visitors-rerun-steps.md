# Open: a program that only looks can make a step run twice

A step with few inputs gets [copies](kept-copies.md), and may change them. If `du` or a backup lists the builder's scratch directory meanwhile, the builder cannot tell whose change it was. So it runs the step again, under an overlay, although nothing failed, and [a third time](directories-by-staging.md) if the two runs differ.

The kernel tells who wrote a file only to a privileged listener. Trusting the change would let damage from outside into the trace. Comparing its time with the visit's would spare only the changes that came first.
Nor can the builder hide the copies: whatever is on its disk has a path, which root may follow.
An overlay for every step would close this. But no step could then rename an input directory, and kept copies make a cold build 1.4 times as fast.

`TestAVisitorWhoOnlyLooksRunsNoStepTwice` shows it. If every run is visited, a step that acts otherwise under an overlay ends with `builder_lost`, as `TestAStepThatRenamesAnInputSucceedsDespiteSteadyVisits` shows.
