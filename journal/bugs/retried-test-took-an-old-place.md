# A retried `quarry test --supersede` was cancelled by an earlier build

**Found by.** A tester of the fix.

**How it showed.** A job that had been superseded was run again with `--key` and `--again`, while the other commit's tests still ran. It exited with 1 at once, superseded by that earlier build.

**Cause.** [Later rounds took the place of the command's first build](older-test-supersedes-the-newer.md). With a key, that build may be an earlier command's.

**Fix.** The place belongs to a submission. The leader tells it in its answer: that of the new build, or the ledger's last fact if the key has given an earlier one. The client names it in each later round.

**Rejected.** *To follow the first build that the command has really started.* A client whose answer was lost cannot tell, and a retry that stalls before that build would cancel a newer commit's.

**Test.** `TestARetriedTestSupersedesWhatCameBeforeIt`.

**Cost.** A submission that names a group reads its build's record once more.
