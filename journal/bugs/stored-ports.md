# The test of released data failed when a stored port was in use

**How it showed.** `TestResumeWhatAReleaseStored` failed once on a busy machine: a cache node said that its directory "belongs to another cluster".

**Found by.** A run of CI.

**Cause.** The archives hold no keys, so the test makes a new one. Since the fifth version, a cache node accepts a new key only under the same addresses. Another process held one of the stored ports, so `quarry up` chose another, and the node rightly refused.

**Fix.** The test first starts each such node under the stored addresses, listening elsewhere, until it has taken the key. With a stored port held on purpose, it then passed 4 of 4 times. The product is unchanged.

**Cost.** Three more starts of a node for each such archive.

**A like failure.** A cache node's test once found its own port in use. The likely cause, which is not proved, is a child that another test was starting, and that still held a copy of the socket. Those tests now wait for the port, as a real node does.
