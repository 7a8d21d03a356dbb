# `-o` left empty files after the client lost power

**How it showed.** A build replaced an output and exited with 0. The client's machine lost power within about 30 s. The old output was gone, and the new one had all its names and no bytes.

**Found by.** A tester of the clients.

**Cause.** The files were renamed into place without a sync, and ext4 commits renames long before it writes data.

**Fix.** `-o` and `get -o` sync each file before the first rename. One `syncfs` would be quicker for many files, but waits for whatever else is being written to that disk.
`quarry ninja` does not sync, as ninja does not: its next run finds the short files and fetches them again.

**Test.** `TestOutputsAreWholeAfterTheClientLosesPower`.

**Cost.** Writing 5,000 tiny files took 2.0 to 2.3 s, up from 0.2 to 0.3. That is three runs each, alternately, on a busy machine.
