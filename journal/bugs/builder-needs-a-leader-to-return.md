# A reset during an election runs steps again

**Found by** a tester of the core. It is open.

**How it shows.** A builder's connection to a cell on a scheduler without a vote is reset while the leader is paused. Its steps start again elsewhere, though both ends live.

**Cause, as read.** A builder asks the leader for its seat before each visit, so it cannot return within the half second after which it counts as hung up.

**A fix to try.** Go back to the last seat at once, while asking.

**Test.** `builder_cannot_return_without_leader.py`, in `test/known`, is marked.
