# Cache nodes that get new disks forget who filled them

**Found by** a tester of the operator's tools. It is open.

**How it shows.** `usage` shows 0 for the user who flooded the cache, and another is refused.

**Cause, as read.** A repaired copy has a user only if a peer still has that in memory.

**A fix to try.** Have repair carry the user from the log of additions.

**Test.** `replaced_cache_disks_forget_who_filled_them.py`, in `test/known`, is marked.
