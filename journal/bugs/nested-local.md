# A command with `--local` inside another waited for ever

**How it showed.** An edge of `quarry ninja --local` ran `quarry build --local`, or a regeneration ran a script for `quarry ninja --local`, as CMake's `FetchContent` does. Neither ended, and the note about waiting went to the edge's pipe.

**Found by.** A tester of the clients.

**Cause.** The inner command waited for the lock on the local cluster, which its own ancestor held.

**Fix.** The holder signs that lock, as it does a build directory's. A command that it has started uses its cluster.

**Test.** `TestALocalCommandInsideAnotherSharesItsCluster`.

**Cost.** One more small read and write for each such command, not measured. An inner command that outlives the outer one loses its cluster, and fails.
