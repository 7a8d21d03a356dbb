# `-o` lost an edit made between its check and its rename

**Found by.** A reader of the journal.

**How it showed.** By reading, and then with a guard that edits.

**Cause.** The rename replaced whatever was there by then.

**Fix.** The two are exchanged, and what came out is hashed. If it is not what was checked, it goes back. A free name is taken by a rename that replaces nothing.

**Cost and limits.** What may be a source is hashed twice. On NFS and macOS an exchange is three renames, and taking a free name is a look and a rename.

**A write through an open descriptor.** One that came after the second hash went to the old file, and was lost. A test showed that: it needs no race, only a program that holds the file open. Now each file that has been taken away is first offered a read lease, which Linux refuses while anybody has it open or mapped for writing. Such a file is put back. From the exchange on it has no path, so no new writer can come but through a directory that was already open.
`--events` and `timeline -o` are left as they were, since a caller often holds open the empty file that it made for them. macOS has no leases, NFS refuses them for other reasons too, and only a file's owner gets one. There the write is lost as with any rename.

**Tests.** `TestAnEditAfterTheGuardHasLookedIsPutBack`, `TestAFileThatAppearsMeanwhileIsNotReplaced`, `TestAFileThatIsOpenForWritingIsNotTakenAway`.

**Marked.** `TestAClientWithoutLeasesLosesNoWriteToAnOpenOutput` shows the loss with the client for macOS.
