# Real ninja runs an edge whose rerun was killed

**Open.** Quarry reruns an edge that ninja would skip, and is killed. If real ninja builds next, it runs that edge, with nothing to stop it from overwriting the user's edit. If Quarry builds next, all is well.

**Cause.** The edge's outputs are aside during the rerun, and its line in ninja's log is paused, since ninja must not trust what may be half written. Only Quarry puts them back.

**Test.** `test/ninja/testdata/rules/ninja_after_a_killed_rerun.txtar`. No fix was tried. One would be to have the launcher, which outlives the client, undo the run.
