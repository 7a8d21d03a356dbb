# A build uploaded a copy of its user's key

**How it showed.** Another user could fetch a key that `bazelrc --dir` had written into the checkout, or a copy of the credential that differed by a byte.

**Found by.** A tester of the connectors.

**Cause.** [The first guard](build-uploads-its-credential.md) knew two files, by their digests.

**Fix.** Each blob is searched, as it is sent, for the first line of the credential's key and of the key for gateways. The check of digests stays, since a file that the cache already holds is not sent. A key that is compressed or encoded otherwise goes unseen, as do other people's.

**Rejected.** Searching all sources, which would read each file at each build.

**Tests.** `TestNoFileWithTheUsersKeyIsUploaded`, `TestAKeyIsFoundHoweverReadsCutIt`.

**Cost.** Two searches of the bytes that are sent. Not measured.
