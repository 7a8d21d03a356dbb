# A repeated key gave a shallow clone's version to a full clone

**Found by.** A tester of the fix.

**How it showed.** A job was run again with its key after `git fetch --unshallow`. Its output had the earlier `git describe` and the earlier count of commits, with exit 0.

**Cause.** [The comparison of git's answers](key-refused-for-gits-answers.md) took the commit and the tags for all that `describe` goes by. It goes by the history too, which was compared only beyond 1,000 commits.

**Fix.** It also compares the commits, and those of them at which a shallow clone ends.

**Rejected.** *To compare git's whole file `shallow`.* A shallow fetch of another branch changes that, and the job must then keep its build.

**Test.** `TestAKeyFollowsTheDepthOfItsOwnHistory`.

**Cost.** A refused key reads the commits of a shallow clone. A deeper history gives a new build even if `describe` says the same, since the count of commits does not.
