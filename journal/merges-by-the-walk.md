# The bound on all merges goes by the walk (open)

**How it shows.** A build has a long chain of large merges, and an input conflict elsewhere. Cold, it fails with `input_conflict`. With its steps cached, it fails with `limit_exceeded`.

**Cause.** A chain is deferred, and so costs one merge. A conflict ends deferring for the whole build, and so does flattening too much. What is walked after that is merged link by link, and counts against the 2 GiB.
By reading, the second way can also fail a build that succeeds in another order.

**Why it is open.** What a deferred link would take is known only by merging it, which is what deferring saves. It takes a chain whose links' listings come to over 2 GiB.

**Test.** `TestMergesCountWhateverWasWalkedBefore`.
