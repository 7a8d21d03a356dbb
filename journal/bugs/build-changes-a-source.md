# A source that the build changes does not make the checkout dirty

Open.

**How it shows.** A translated project writes to one of its tracked files, and then asks `git describe --dirty`. Under the real tools the answer ends with `-dirty`. On the cluster it is the answer that the user's checkout gave when the build was submitted.

**Cause.** The client [asks git once](../git-answers.md), and the user's checkout stays clean.

**What else was weighed.** The stand-in could compare each tracked file with the index. Every step that asks would then depend on every source, and so would configure again at each edit. The files' times cannot narrow that down: an earlier edge may have made the change, and a hit would not notice it.

**Test.** `TestASourceThatTheBuildChangesMakesTheCheckoutDirty` is expected to fail.
