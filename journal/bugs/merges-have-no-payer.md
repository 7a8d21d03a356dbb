# Merged directories count to nobody

**Found by** a tester of the cache nodes and builders. It is open.

**How it shows.** One build fills every disk with them, and a user with 5 MB is told of having more than a share.

**Cause, as read.** An evaluation stores them with no user, and a node takes such bytes down to its reserve.

**A fix to try.** Make the payer a required part of every write, and bound the cluster's own as one more user's.

**Test.** `merges_fill_the_cache_for_everyone.py`, in `test/known`, is marked.
