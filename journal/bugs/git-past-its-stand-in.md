# A git that is not on the step's PATH gets no answers

Open.

**How it shows.** A translated project that runs `/usr/bin/git`, resets its `PATH`, or reads `.git` with a library fails, and the failure names `.git/config`. That is so even for `rev-parse HEAD`. Cargo is such a reader, for a crate with a build script and no `include` list.

**Cause.** [A stand-in for git](../git-answers.md) gives the answers, and only `PATH` leads to it. A step cannot mount over the system's program, and a repository's settings cannot replace one of git's own commands.

**What else was weighed.** A real repository for such callers would have to hold the index and HEAD's trees to say whether it is dirty, and it would answer questions about remotes with a false "none".

**What slips through.** A command that copies a whole `.git` reads all of its withheld files, and is let pass. If that command also runs such a git, git fails with "bad config", and only a script that heeds the failure stops. Tags and hooks [have their true names](git-had-no-tags.md).

**Test.** `TestGitThatIsNotOnThePathGetsAnswers` is expected to fail.
