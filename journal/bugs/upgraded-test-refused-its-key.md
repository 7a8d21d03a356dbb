# After an upgrade, a retried `quarry test --key` exited with 2

**Found by.** A tester of the fix.

**How it showed.** The manual's job passed with the client of 0.10. Its retry with the next release was refused its key.

**Cause.** The client writes the recipe that runs the tests, and the new release writes it otherwise. [The comparison](key-refused-for-gits-answers.md) excused only the program and git's answers.

**Fix.** If the client has written the recipe, and the key's build has another program, it submits under a key made from the user's and its own program.

**Test.** `TestAKeyOfTestsIsNotRefusedToAProgramThatWritesAnotherRecipe`.

**Cost.** The retry is then another build. Nothing tells a change by the user from one by the release, so a user who changes the choice of tests along with the release gets a build of the new choice, and no refusal.
