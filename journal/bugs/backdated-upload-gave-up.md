# With `--retain`, an upload of half the retention time exited with 69

**How it showed.** The retention time was 42 s, and the upload took 26 s. With `--retain 1s` the client uploaded twice, and then asked for a longer retention time.

**Found by.** A tester of the core.

**Cause.** The first upload was backdated, so its first files were collected after two periods, and the second had to send most of them again. The client took that for proof that the retention time is too short, though only the backdate was.

**Fix.** A backdated upload does not count among the stale ones. The next is never backdated, so the count begins there.

**Test.** `TestABackdatedUploadIsNoProofThatTheRetentionTimeIsTooShort`.

**Cost.** An upload that really outlasts the retention time is tried once more with `--retain` before it fails.
