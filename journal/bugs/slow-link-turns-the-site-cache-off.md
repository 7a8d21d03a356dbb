# A slow link turned the site's cache off

**How it showed.** Three checkouts of the same 20 MB, at 8 Mbit/s, took 32, 20 and 29 MB of an office's link.

**Found by.** A tester of the connectors.

**Cause.** [An earlier fix](slow-site-cache.md) raced each slow read against the cache nodes, over the same link. One of many won by chance, which turned the site off for a minute.

**Fix.** A gateway never races its own cache. Other readers try the nodes with one read at a time, for at most a quarter of the time. They pass the site only if at that pace the nodes would have served all their waiting reads in half the time. They go back once a read takes the nodes twice as long as the site was waited for.

**Tests.** `TestASiteThatFillsOverASharedLinkIsNotPassed`, `TestASlowSiteIsPassedOnlyWhileTheNodesAreQuicker`.

**Cost.** Trials still take some of the link while the site fills. A reader whose own link is slow leaves a slower site late. A small read that waits behind other readers' large ones may still pass the site.
