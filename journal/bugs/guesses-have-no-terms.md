# The outputs of speculated steps count to nobody, and ignore `--retain`

**Found by** a tester of the ledger. It is open.

**How it shows.** `usage` counted 8 of the 176 MB that a user's builds had added, and they stayed for the whole retention time.

**Cause, as read.** A guess is leased for a stand-in build with no user and no backdate.

**A fix to try.** Give a lease its terms as a required argument.

**Test.** `speculated_outputs_ignore_retain.py`, in `test/known`, is marked.
