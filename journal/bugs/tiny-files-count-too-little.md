# One user's tiny files take another's share

**Found by** a tester of the core. It is open.

**How it shows.** A flood of 8-byte files took three quarters of each disk and counted as 9 MB. Another user was then refused at 7 MB of 100.

**Cause, as read.** A blob counts for its packed bytes, and not for its records, which took about 380 bytes.

**A fix to try.** Charge each blob a fixed amount more.

**Test.** `tiny_files_take_anothers_share.py`, in `test/known`, is marked.
