# An edit that was undone during a scan got a clean version

Found by a tester of the clients.

**How it showed.** `git stash` ran while the client hashed a large file. The build had the edited sources, whose bytes the cluster already held, and `git describe --dirty` said that they were clean.

**Cause.** Git is asked after the scan, and only `HEAD` was compared afterwards. A comment claimed that this order could only make a clean tree dirty.

**Fix.** The scan keeps each file's time of change and size from before it was read, and each directory's. After git has answered, the client looks again. If a tracked file was written or has come, or any file has gone, it seals anew.

Asking for the status before the scan too would miss an edit that is made and undone within it. A second scan would miss a stash that is popped, and hash a cold checkout twice. Comparing with the clock would go wrong on a file server.

**Cost.** Eight bytes for each file, in every scan. For a project that gets git's answers, one more `stat` of each file, in parallel. A tracked file that is written all the time now fails the submission by its name, even if the cluster has its bytes.

**Tests.** `TestRecheckNoticesWhatChangesGitsAnswers`, `TestAnEditThatIsUndoneBeforeGitAnswersIsAChange`.
