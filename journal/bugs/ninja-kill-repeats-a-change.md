# A kill had an edge change a source twice

**How it showed.** An edge patched a source. Quarry was killed during a later edge, and the next build patched it again. Ninja would not have.

**Cause.** Ninja logs each edge as it ends. Quarry wrote the log when the build ended. The random search did not see it, since it stops counting changes after a kill.

**Fix.** When an edge that may not run twice has succeeded, all that is known is appended to ninja's log, and the state is saved. Logging that edge alone would not do: the edges before it would seem due, and it with them.

**Test.** `test/ninja/testdata/rules/killed_after_a_source_was_changed.txtar`.

**Cost.** One write of the logs and the state for each such edge. Not measured.

**What is left.** A kill between the command's end and that write repeats the change, as it does under ninja.

## A kill emptied the log

Seed 92040 of `TestUsersWork` now and then lost a user's files after a kill: the next build found every edge due, and ran their `rm -rf`. The log was truncated before it was written again, which fits; the empty file itself was not caught.
It is now overwritten in one call, and cut afterwards (`TestTheLogIsNeverEmptyWhileItIsSaved`). It cannot be replaced by a rename, since its birth tells when building began.
A kill within that call can still lose a few lines of a long log. `.ninja_deps` is still truncated first, so a kill can make the edges with `deps` due.
