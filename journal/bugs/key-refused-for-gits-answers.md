# A retried job was refused its key for what its user had not changed

**Found by.** Testers of daily work, of the clients and of the operator's tools.

**How it showed.** The manual's job for CI exited with 2 after a `git fetch`, a fast-forward merge or a new tag, and no retry helped. So did an unchanged job after an admin had raised `batch_retention`.

**Cause.** A key must come with the same sealed recipe. That holds all of git's answers, down to the names in `.git`, and the client's own program. The ledger also compared the times for which the leader would keep the build, and not what the user had asked for.

**Fix.** A client whose key is refused reads the recipe of the key's build, and compares the two but for those answers and the program.

- If the commit, the branch and what `describe` goes by are the same too, it asks for that build.
- If they differ, it submits under a key made from the user's and those answers. So each branch's retry finds its own build. The group may differ then, since jobs name it after the branch.

The leader lets a repeat pass that asks for no more time: a `batch` build without `--retain`, or a `--retain` that its build has. The manual's keys now name the branch, for checkouts that are on none.

**Rejected.** *A digest of the recipe without the answers, kept in the ledger.* Builds of 0.10 lack it, and every submission would seal twice.

**Tests.** `TestAKeyIsNotRefusedForGitsAnswers`, `TestAKeyIsNotRefusedForAChangedSetting` and `TestAKeyIsNotRefusedToAnotherProgram`.

**Cost.** Only a refused key costs anything: a few reads and one or two more submissions. Any new tag in the commit's own history gives a new build, also one that `describe` would pass over. Answers in a recipe that the submitted one only refers to are still held against the key.
A `batch` repeat that leaves out the first one's `--retain` gets that build, which is kept for the shorter time.

**Marked.** `TestAKeyKeepsItsBuildWhenGitsAnswersChangeHarmlessly` shows the tag, and the recipe that is only referred to.
