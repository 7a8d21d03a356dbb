# Without FUSE, one large input kept every other step waiting

**How it showed.** On a builder without `/dev/fuse`, a batch build's tests shared an input of over a quarter of a step's memory. Another user's urgent workspace step had not ended after 100 s, while 149 of those tests had.

**Found by.** A tester of the core.

**Cause.** Such a builder keeps copies of trees in memory, within a budget. A tree that did not fit waited for the others to fall idle, but any later step could join one that was there.

**Fix.** Runs that wait for room stand in line, and no later run passes them. When one has its turn, all that are waiting for the same tree go with it, so two large trees do not take turns step by step.

**Test.** `TestLaterRunsOfABusyTreeDoNotKeepAnotherOffTheShelf`.

**Cost.** Slots idle while the busy tree's steps finish, and that tree is then copied again.
