# A mapped input stayed old if its directory was then replaced

**Found by** a tester of the builders' fixes.

**How it showed.** After `rm -r data; mv next data`, a step's result had the old bytes of a file that it had mapped and written.

**Cause.** The search for covered inputs knew opaque directories, but not redirected ones.

**Fix.** Both cover all below them. `TestAMappingFollowsItsWriteThoughItsDirectoryIsReplaced` shows it.

**Cost.** One more attribute is read for each directory.
