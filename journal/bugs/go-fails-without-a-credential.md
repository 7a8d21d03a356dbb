# Go failed without a credential

**How it showed.** With `GOCACHEPROG` and no `QUARRY_CONFIG`, each go command that builds failed.

**Found by.** A tester of the connectors.

**Cause.** The cache was served only once a client had been made.

**Fix.** Without a client it warns, and serves the local caches.

**Tests.** `TestGoGoesOnWithoutACredential`.

**Cost.** None.
