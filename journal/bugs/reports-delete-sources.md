# `--reports` deleted files through a link or a mount

**Found by.** A tester of the clients.

**How it showed.** `DIR/STEP` was a link to sources, or a volume was mounted inside a report. Their files were deleted.

**Cause.** Reports had a writer of their own. It checked only the first name of each path, and then called `RemoveAll`.

**Fix.** There is now [one guarded way to write](../users-files.md). It opens each parent through no link and no mount. Trying every command in every place then showed that `-o` too replaced a source, through a bind mount in either direction. So sealing now notes the inode of each directory that it reads.

**Cost and limits.** A link or mount at `DIR/STEP` is refused. `DIR` itself may be one.

**Tests.** `TestNoCommandDestroysAFileInAHostilePlace`.
