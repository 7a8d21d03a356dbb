# `--reports` removed directories that no command had written

**Found by.** A tester of the clients' fixes. No release had it.

**How it showed.** A user's directory went, with exit 0, at a name that had once been a report. So did `DIR/NAME`, for a step that is called `.`.

**Cause.** The note of a written report had only its path. And `.` counted as a step's directory, though none is ever written there.

**Fix.** A report that is no longer declared is removed only while it has the content that was written. `TestReportsRemoveNothingThatNoCommandWrote` shows it.

**Cost.** Such a report is hashed first.
