# An output that differs in every run excused any difference

**Found by** a tester of daily work with CMake and Meson. `zip` added to its old archive, which kept a deleted file. The edge was only listed.

**Cause.** A run on the disk ended the doubt of a change, though it had built on the old output. Nor was a new commit a change.

**Fix.** A record has a hash of the command and of the user's files that it read. If that has changed and the edge would be listed, it is tried once more with its old files in sight. If it builds on them, the clean try's files are swapped in, or the build fails. An edge that cannot be tried fails if it asks about an output which then outlives a new command or input. The checkout's `HEAD`, branches and tags are sources. `weigh` decides all this.

**What failed.** To count every meeting with an old file refused `copy_if_different` of a dated header, and Cargo after a turn of ninja's. So an output passes if it differs only in words that two tries differ in, or if a nested build has made it since.

**Cost.** Up to three more tries and a second, for such an edge after a change. What 0.8 listed for this reason counts as changed once.

**Tests.** `rules/varying_archive_keeps_a_member`, `rules/varying_output_has_a_commit`, `rules/download_keeps_its_old_output` and `TestTheSeventhVersionsStateOpensAndVouchesForLess`.
