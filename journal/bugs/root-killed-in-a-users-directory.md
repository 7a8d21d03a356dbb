# A killed build of root's left files that the user could not remove

**Found** when a deleted case was written anew. After `sudo quarry ninja` was killed, its tries stayed in `.quarry/staging`, and were root's.

**Fix.** In another user's directory, root starts a shell that waits on a pipe, and removes them if that closes unannounced. That costs one process.

**Test.** `rules/root_killed_in_a_users_directory`. The other cases about kills that were written anew found nothing: `rules/killed_during_a_regeneration`, `rules/killed_during_a_try` and `TestAKillWhileAResultIsPlacedMakesNoScriptDue`.
