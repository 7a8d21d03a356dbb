# A build uploaded its user's credential

**How it showed.** The manual had `join` write `client.json` beside the recipe, and `quarry init` takes the whole directory. Any other user could then fetch the key. 0.8 does that too.

**Found by.** A tester of the connectors.

**Cause.** Nothing looked.

**Fix.** An upload that has the bytes of the client's own file, or of the key that `bazelrc` wrote beside it, is refused. The manual puts that file in the home.

**Rejected.** Leaving the file out, which would change a directory's digest in silence.

**Cost.** One small read for each upload. Other credentials among the sources go unseen.

**Test.** `TestNoCommandUploadsItsOwnCredential`.
