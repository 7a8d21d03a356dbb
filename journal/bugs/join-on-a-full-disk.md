# `join` on a full disk spent the token

**How it showed.** `quarry join` could not write its file, and the token was then refused as used. An admin had to make another.

**Found by.** A tester of the operator's tools.

**Cause.** Before it spent the token, it looked only at the directory's permissions.

**Fix.** It writes, syncs and removes a trial file there.

**Test.** `TestAJoinThatCannotWriteItsFileKeepsTheToken`.

**Cost.** One sync. A disk that fills between the trial and the write still costs the token.
