# `-o` lost an edit made between its check and its rename

**Found by.** A reader of the journal.

**How it showed.** By reading, and then with a guard that edits.

**Cause.** The rename replaced whatever was there by then.

**Fix.** The two are exchanged, and what came out is hashed. If it is not what was checked, it goes back. A free name is taken by a rename that replaces nothing.

**Cost and limits.** What may be a source is hashed twice. On NFS and macOS an exchange is three renames, and taking a free name is a look and a rename. A write through an open descriptor after that second hash goes to the old file, as with any rename.

**Tests.** `TestAnEditAfterTheGuardHasLookedIsPutBack`, `TestAFileThatAppearsMeanwhileIsNotReplaced`.
