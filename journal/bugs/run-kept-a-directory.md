# The copy of `quarry run` kept a deleted directory

**Found by.** A tester of daily work.

**How it showed.** A program listed the themes beside it. After one was deleted from the project, it still found that theme's directory.

**Cause.** The copy noted its files, and removed only those. The directories that it had made for them stayed.

**Fix.** A directory that the earlier copy had and the new one lacks is removed whole. To remove only empty ones would keep any in which the program had written. What it writes in a directory that stays is kept, as before.

**Test.** `TestTheCopyOfRunKeepsNoDeletedDirectory`.

**Cost.** None. A directory that 0.10 has already left behind is in no note, and stays until the user deletes the copy.
