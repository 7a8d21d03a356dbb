# Questions do not count against `memory_bytes`

**Open.** Found by a tester of the limits.

**How it shows.** Eight questions about large builds take a leader to over three times that. `TestAQuestionCountsAgainstTheSchedulersMemory` shows it.

**Cause.** Each has a whole build's room, and is charged nothing.

**To try.** Let them occupy memory as builds do. No fix was tried.
