# A site's slow cache was never passed

**How it showed.** With 1 Mbit/s to the site's machine, a build of one second had not ended after 280 s.

**Found by.** A tester of the connectors.

**Cause.** Only an error ended a read from it.

**Fix.** After a second the reader also tries the cache nodes, for as long as the site has had, and again at growing intervals. If they answer first, it passes over the site for a minute.

**Tests.** `TestReadersGoPastASiteCacheThatDoesNotAnswer`.

**Cost.** Behind a narrow link that both share, a read that takes over a second may cross it twice. Not measured.
