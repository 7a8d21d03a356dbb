# An endless URL failed fetches that had a sound one

**Found by.** A tester of the record.

**How it showed.** Builders had less free room than `step_disk_bytes`. One URL never ended, and filled the disk five times. Another build with a sound URL failed with `builder_lost`, and so did one that listed both.

**Cause.** All lists of URLs shared one count of losses. And a full disk was the builder's own error, which ended the round of URLs and cost the builder its cache.

**Fix.** [Each list is a task of its own](fetch-behind-other-urls.md), with its own count. A download stops before the disk counts as full, frees its room, and the next URL is asked.
If none gives the file, that is still a fault of the builder, with each URL's answer. The file may be sound, and another builder may have room. So a fetch with only an endless URL ends with `builder_lost` on such builders.

**Test.** `TestAURLThatWouldFillTheDiskLeavesTheOthersTheirTurn`.

**Cost.** One `statfs` for each MiB that is downloaded.

**Marked.** `endless_url_fails_as_builder_lost.py`, in `test/known`, shows that `builder_lost`.
