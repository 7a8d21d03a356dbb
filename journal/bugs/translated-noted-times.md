# A nested ninja, or `tar u` in a script, took unchanged files for new

**How it showed.** Under `quarry ninja --recipe`, one edge ran ninja or made an archive. A later one ran ninja there again, or updated the archive, and did the work twice.

**Found by.** A review of the fixes to the translation.

**Cause.** Notes hold only the order of edges, so that steps repeat. Each step placed the times just before its own start.

**Fix.** An edge or a generator that leaves a log of ninja's, or a tar archive with a member of the last moments, does not repeat anyway. So it notes the real times of its files, and those at which it found all earlier ones. Later edges get exactly those.
The same holds for one that leaves a text with a second of the last moments, as a number or an ISO date, as `stat` prints it. A second that its command, its variables or an unchanged file has does not count, since an edge that copies the time of a submission does repeat.

**Test.** `TestTranslatedFilesKeepTimesThatWereWrittenDown` in `test/e2e`, and `TestTranslationsRepeat/time_that_it_was_given`.

**Cost.** The next edge waits up to 3 s, so that its own files are newer, and each after it up to a second more. That also follows an edge or a generator that only stamps a text with the present. It follows from the code, and is not measured. An edge fails, and says why, if an earlier one's clock was over a minute ahead of its own.
If such an edge is a hit, the files keep the times of its run, as in a build that ninja continues.

A compressed archive is not looked into, so a command that itself calls `tar u` [is still refused](translated-tar-update.md).
