# Thousands of builds that waited for one step crawl behind it

**Found by** a tester of the system's limits. It is open.

**How it shows.** They were rightly accepted, and then all need the same 20,000 steps. The farm ran 7 to 60 of those a second.

**Cause, as read.** Every build becomes a waiter of every step.

**Mended in part.** Most now [wait in line](../the-line.md#builds-behind-one-step), and the farm keeps about its pace. But each still costs 55 ms as hits, so 6,000 need most of a minute of 8 cores.

**Test.** `starved_builder_builds_behind_one_step_crawl.py`, in `test/known`, is marked.
