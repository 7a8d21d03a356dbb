# A bucket that throttled one prefix failed builds

**How it showed.** For 6 s a mock answered 503 `SlowDown` to reads below `periods/`, and served all else. `put` and a new build exited with 69 within 2.5 s. Under a steady limit on that prefix, the logs advised deleting sound objects.

**Found by.** A tester of the fix for [rot that passed for overload](refusal-hides-rot.md).

**Cause.** An object counted as unreadable if it was refused while `format` was served. The wrong guess was that overload hits all keys alike. Amazon limits the rate of each prefix by itself.

**Fix.** A 429, and any 503 but MinIO's `SlowDownRead`, is overload, and the read is repeated for as long as its caller waits. No other object is then read beside it, so the pauses grow as they should.

**Rejected.** Probing an object of the same folder. None is known to be sound, and Amazon may split a folder by the first letters of its names.

**Test.** `TestAThrottledPrefixMakesNoObjectUnread`.

**Cost.** A server that tells of one damaged object with a plain 503 makes its readers wait, as in an outage.

**Still open, with no test.** By the code, another error on a whole prefix, such as 500 or `SlowDownRead`, still makes its objects unreadable after a third of a second. The check after a write does not wait that out, and fails with 69.
