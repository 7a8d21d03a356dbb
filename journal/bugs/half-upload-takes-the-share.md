# A dead builder's half upload fails the repeat of its step

**Found by** a tester of the cache nodes and builders. It is open.

**How it shows.** The repeat failed with `cache_unavailable`, for a share that its user had not filled.

**Cause, as read.** A broken upload is kept and charged for two minutes, and the next builder begins another.

**A fix to try.** End a user's broken uploads before refusing that user, and count one digest once.

**Test.** `dead_builders_upload_takes_the_share.py`, in `test/known`, is marked.
