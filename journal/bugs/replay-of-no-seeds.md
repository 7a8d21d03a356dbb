# The documented replay of a seed ran nothing

**Found by.** An auditor of the tests.

**How it showed.** Seed 45003470 passed with `-seeds 1`, and failed with `-seeds 2`.

**Cause.** Costlier storms take a fraction of the seeds, which was rounded down.

**Fix.** It is rounded up, and a run of no seeds fails. Each seed that the journal names for a failure of the product, from 600,000 up, was then replayed in every storm, and passed. A seed's draws follow the code, so an old one may no longer meet its fault.

**Cost.** None.
