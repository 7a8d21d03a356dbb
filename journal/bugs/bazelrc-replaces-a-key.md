# `bazelrc --dir` replaced a user's key

**Found by.** A developer who listed every write of the client.

**How it showed.** `--dir .` replaced any `key.pem`, such as the one that the manual has users make for `attest`.

**Cause.** It had no guard.

**Fix.** It writes in [the one guarded way](../users-files.md). In a directory that the user names, it replaces its files only beside a gateway's authority, which it writes last.

**Tests.** `TestBazelrcReplacesOnlyItsOwnKey`.
