# Two edges met one leftover at once, and an old hard link counted

**How it showed.** `unlisted/cache_of_two_running_edges` hung now and then. A loop of its last build hung in 10 of 53 runs on a loaded machine.

**Cause.** One edge's observer found the leftover, and the other's hid it before the first had asked. The first thus seemed to change a file that it in fact created. The second was then stopped short of that file,
and waited to run alone, while the first waited for its output.

**Fix.** The observer learns under the lock whether the file is still there. The same loop then passed 151 of 151 runs. No test forces the race, and that script meets it only by chance.

**The hard link.** Seed 91015 of the differential test had a build with nothing to do run an edge. The edge's old output was a hard link to a source, and still counted while it was on the shelf.
Now a copy goes there, and the link is removed (`rules/old_hard_link_does_not_count`). If the run is undone, the output comes back as a copy.

**Cost.** One more `lstat` for each file of the project that an edge on this machine meets. Not measured.
