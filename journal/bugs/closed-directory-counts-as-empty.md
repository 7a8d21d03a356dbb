# A directory that the user may not enter counted as empty

**How it showed.** The first `-I` was closed to the user, so ninja failed. Quarry built with the next header of that name, and kept that program once the user was let in.

**Found by.** A tester of the clients.

**Cause.** Every failed `stat` counted as absence. That agreed with the step, which was sent nothing from there, and it was remembered for as long as the directory was unchanged.

**Fix.** Only "no such file" is remembered. A step's result is not used if a look of its fails here for another reason, and the edge runs on the user's machine.

**Test.** `machine/closed_directory`. **Cost.** Such edges are not shared.
