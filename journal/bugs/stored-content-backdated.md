# Stored content went two periods after a brief build

**How it showed.** With `batch_retention`, a toolchain from `quarry put` that only CI used was gone two and a half periods after CI's last build. With the manual's figures that is a weekend. CI then exited with 2.

**Found by.** A tester of evaluation and retention.

**Cause.** A brief build stamped all that its recipe names with its earlier period. Once the stamp of `put` had run out, only those stamps kept the toolchain.

**Fix.** `Sealer.Retain` stamps the content that a client names and has no copy of, and it now never backdates. That is stored content, and all below a recipe file that was sealed already, where stored content cannot be told from sources.
A generated recipe cannot name stored content that its generator was not given, so the client sees it all.

**Test.** `TestABriefBuildKeepsStoredContentForTheRetentionTime`.

**Cost.** No further call. The sources of a recipe that was sealed beforehand stay for the whole retention time. A client of 0.10 still backdates.
