# Each failover lets more fetches at one server

**Found by** a tester who recorded clients' requests. It is open.

**How it shows.** A server got 24 requests at once, where 16 are promised.

**Cause, as read.** An adopted fetch takes no place at its server.

**A fix to try.** Name the server in the lease.

**Test.** `failover_forgets_the_limit_on_fetches.py`, in `test/known`, is marked.
