# Thousands of builds that waited for one step crawl behind it

**Found by** a tester of the system's limits. It is open.

**How it shows.** They were rightly accepted, and then all need the same 20,000 steps. The farm ran 7 to 60 of those a second.

**Cause, as read.** Every build becomes a waiter of every step.

**Mended in part.** Most now [wait in line](../the-line.md#builds-behind-one-step), and the farm runs 140 to 350 steps a second, against 500 for one build. Each build also costs about 50 ms as hits. So 6,000 took 147 s, where 98 are allowed.

**Test.** `starved_builder_builds_behind_one_step_crawl.py`, in `test/known`, is marked.
