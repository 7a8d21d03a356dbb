# Bazel's downloads went past their gateway's own site cache

**How it showed.** Each checkout in an office pulled the same output across the slow link.

**Found by.** A tester of the connectors.

**Cause.** Only builders and Quarry's clients read through the site's cache.

**Fix.** The gateway does too.

**Tests.** `TestAGatewayReadsThroughItsOwnSiteCache`.

**Cost.** Such reads pass through loopback; unmeasured.
