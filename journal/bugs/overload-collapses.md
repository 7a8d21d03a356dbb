# Twice their capacity slows the schedulers down

**Found by** a tester of the system's limits. It is open.

**How it shows.** They refuse too late, hold thousands of builds, and carry half of their usual steps. Accepted builds stay unfinished for minutes beside idle slots.

**Cause, as read.** Nothing between the leader, the evaluators, the cells and the builders has a bound, so admission hears of trouble last. A step also costs more the more builds wait for it.

**A fix to try.** Give every stream credit, have builds wait in one line before they cost anything, and admit by the rate at which that drains.

**Test.** `starved_builder_overload_collapses.py`, in `test/known`, is marked.
