# Partly open: without times of birth, files that ninja left pass for sources

**How it showed.** On FUSE, and on ext4 with inodes of 128 bytes, real ninja had built first. Quarry then kept a dropped member in an archive among the sources, and used a header that a failed ninja had left. It exited with 0.

**Found by.** A tester of the clients.

**Cause.** A file's birth is the main sign that an unobserved command created it, and those file systems keep none.

**Fix.** For a file that shadows one which an edge has begun to write, the time of its last change stands in. That only raises a doubt, so the build fails and names the header.

**Tried.** The same stand-in everywhere mended both cases, but destroyed a user's file that an edge had added to under ninja. Doubting an output that its edge reads and changes missed the archive, which comes back with the same bytes.

**Rejected.** Refusing every such directory in which ninja has run. Ordinary projects would meet that.

**Tests.** `rules/no_births_and_a_moved_file`; `rules/no_births_and_an_old_output` is marked as a known bug. **Cost.** None on other file systems.

**Outcome.** Gone with the guesses at owners. A file of unknown origin in the build directory makes its reader unverified, and any other is a source. See [the new rules](../ninja-rules.md).
