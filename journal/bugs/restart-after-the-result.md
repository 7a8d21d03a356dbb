# A build's record named an image that its result was not of

**How it showed.** In about one simulated upgrade in 2,000, a build succeeded with hits of the old image, while its record had the new one. Its outputs were right. But `quarry steps`, reports and pins work a build out again from its record.

**Cause.** The leader had proposed a restart on the new image, and the evaluation on the old one ended before it heard of that. Nothing compared the result with the record.

**Fix.** A result names the images that its evaluation used, and the ledger puts those in the record as the build ends. Refusing the result would also be right, but would run a finished build again.

**Test.** `TestABuildThatEndsAsItIsRestartedKeepsTheImageOfItsResult`.
