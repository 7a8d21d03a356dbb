# After a tag, a job's second retry cancelled the build of its first

**Found by.** A tester of the fix.

**How it showed.** With `--key`, `--again` and `--supersede`, a commit was tagged while its build ran. The first retry started a build for the new answers, which cancelled the old one. The second started a third build, which cancelled that.

**Cause.** The client [turns to the version's key](key-refused-for-gits-answers.md) only after a refusal. With `--again`, a key whose build has failed refused nothing.

**Fix.** If the recipe holds git's answers or the program, the first submission asks to be refused by a failed build too. The client compares as before. If no other key fits, it submits again and replaces that build.

**Rejected.** *A first submission without `--again`.* It may start a build that fails at once, and the command would then start a second.

**Test.** `TestRetriesAfterATagNameOneBuild`.

**Cost.** One more submission and comparison when such a recipe differs from that of the key's build. A leader of 0.10 does not know the request, and replaces the failed build at once.
