# Builds that are accepted in an overload wait too long

**Found by** the developer of [admission](../admission.md). It is open.

**How it shows.** At twice the capacity, accepted builds should add at most 5 s at p99. On schedulers of one processor they added 11 s with builds of 10,000 steps, and 24 to 30 s with 40,000. Where the leader's cell was full, at four times the capacity, many took over a minute, before a mend that has not been measured.

**Cause.** Admission counts builds, and cannot tell a rebuild from an edit until it is evaluated. One rebuild of 40,000 steps is over 4 s of those schedulers' time, and five were let in within 12 s. Nearly all later builds inherit them. The first seconds of an overload are also let in whole.

**A fix to try.** Admit by the distinct steps that are wanted and not done, divided by the measured steps a second, and leave out the builders' part. An evaluator would have to report them as it walks.

**Test.** `starved_builder_overload_collapses.py`, in `test/known`, is marked.
