# A backlog of `batch` steps gets `normal` builds refused

**Found by** a tester who recorded clients' requests. It is open.

**How it shows.** Beside 150 s of `batch` work, 7 of a user's 16 small builds were told to wait a minute. The others ended within 7 s.

**Cause, as read.** How long the line has stood, and how fast it drains, are measured over all priorities.

**A fix to try.** Measure both for each priority, with those above it.

**Test.** `batch_backlog_refuses_normal_builds.py`, in `test/known`, is marked.
