# `vendor --mirror` does not help a crate whose index is not on HTTP

**Found by** a tester of the clients. It is open.

**How it shows.** The lock file is refused.

**Cause, as read.** A URL below the index's address is always added.

**A fix to try.** Leave it out if no fetch can ask it.

**Test.** `cargo-mirror-does-not-serve-a-git-index.sh`, in `test/known`, is marked.
