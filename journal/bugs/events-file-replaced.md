# A second `--events` failed on a mounted file, and widened a private one

**Found by.** A tester of the clients' fixes. No release had it.

**How it showed.** With the file mounted into a container, the second build exited with 2. A mode of 600 became 644.

**Cause.** The guarded writer emptied the file by renaming another over it.

**Fix.** A file that has only events, and no other name, is emptied in place. `TestAnEarlierFileOfEventsIsEmptiedInPlace` shows it.

**Cost.** It is read first.
