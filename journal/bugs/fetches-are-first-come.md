# One user's fetches hold up everybody's at that server

**Found by** a tester who recorded clients' requests. It is open.

**How it shows.** A fetch of a user who holds no slot waited behind 800 of another's.

**Cause, as read.** A server's places have a first-come line of their own, ahead of the fair queue.

**A fix to try.** Have the fair queue hand them out.

**Test.** `one_users_fetches_hold_up_everyones.py`, in `test/known`, is marked.
