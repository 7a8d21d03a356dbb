# A restore brought back what 0.8's builders had recorded in a fall back

**How it showed.** An upgraded cluster fell back on 0.8's builders, went forwards, and was restored. Its first builder was of 0.8, and took the entries of that earlier time as hits.

**Found by.** A tester of the operator's tools.

**Cause.** The floor is renewed when a platform's image gets older, and a backup has no images.

**Fix.** A cluster's first image renews it too.

**Cost.** One row.

**Test.** `TestARestoredClustersFirstImageRenewsTheFloor`.
