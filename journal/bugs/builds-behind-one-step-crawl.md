# Thousands of builds that waited for one step crawl behind it

**Found by** a tester of the system's limits. It is open.

**How it shows.** They were rightly accepted, and then all need the same 20,000 steps. The farm ran 7 to 60 of those a second.

**Cause, as read.** Every build becomes a waiter of every step.

**A fix to try.** A cap on open wants, so that most builds wait and then find hits. Admission cannot mend it.

**Test.** `starved_builder_builds_behind_one_step_crawl.py`, in `test/known`, is marked.
