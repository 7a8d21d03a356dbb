# Copies that a node has shed still count to their user

**Found by** a tester of the core. It is open.

**How it shows.** After three nodes were added, the old ones counted 81 MiB for a user and held about 45.

**Cause, as read.** Shedding tells the accounts nothing.

**A fix to try.** Take shed blobs out of the counts and their log.

**Test.** `shed_copies_still_count.py`, in `test/known`, is marked.
