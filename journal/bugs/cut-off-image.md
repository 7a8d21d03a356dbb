# A builder that was cut off kept its image current

**How it showed.** Two builders had different images, as in a rolling upgrade. The one whose image new builds use was cut off from the cache. A build failed with `cache_unavailable` after 166 s, while the other idled.

**Found by.** A tester of partitions.

**Cause.** A builder was ejected only beside a sound one of its own image. So its image stayed current, and no step was parked, which is what moves a build.

**The fix.** For a builder that is cut off, a sound one of the same platform is enough. A slow one is still compared only with its own pool.

**Test.** `TestABuildLeavesTheImageOfABuilderThatIsCutOff`. With real processes, the build now succeeds within a second.

**Cost.** If all builders of an image are cut off for a few seconds, their builds start again on another image, where they might have waited.
