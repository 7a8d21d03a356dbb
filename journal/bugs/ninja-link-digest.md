# `quarry ninja --json` reported a link's digest that could not be fetched

**How it showed.** For a versioned shared library, `quarry cat` of the digest of `libfoo.so` said that it was missing.

**Found by.** A tester of the clients.

**Cause.** The link lies in a directory that the step made, and a link in a directory has no blob of its own.

**Fix.** The client uploads the target's name of each link that it reports.

**Test.** `cmake/reported_link`.

**Cost.** One more small upload in a build that reports links; unmeasured.
