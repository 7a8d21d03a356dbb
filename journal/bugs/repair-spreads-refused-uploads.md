# Refused uploads fill the cache if one node has a larger disk

**Found by** a tester of the cache nodes and builders. It is open.

**How it shows.** 77 refused builds took the two smaller disks from 54 MiB free to 5, and then everybody was refused.

**Cause, as read.** The large node keeps its copy, and repair brings that to the others unjudged.

**A fix to try.** Have repair leave a blob that was never confirmed, if this node would refuse its user.

**Test.** `refused_uploads_fill_the_cache.py`, in `test/known`, is marked.
