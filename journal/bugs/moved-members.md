# A builder never learned where a member had moved

**How it showed.** Two cache nodes were added after a builder's file was written. They then moved, and every file that named them was edited. The builder kept the old addresses through restarts, and builds failed with `cache_unavailable`.

**Found by.** A tester of the operator's tools.

**Cause.** A move makes no new revision of the list, and a node took only newer lists.

**Fix.** A scheduler sends its list on each new connection, and its addresses count at an equal revision too. An address in a node's own file still wins. Connections follow the address: the first attempt left them keyed by name alone, and changed nothing.
The schedulers themselves have nobody to hear it from, so their files must name the member, as the manual now says.

**Tests.** `TestABuilderFindsAMovedCacheNodeThatItsFileDoesNotName` and `TestRosterHearsOfAMoveAtTheSameRevision`.

**Cost.** One list of members for each connection to a scheduler, once the members have ever changed.
