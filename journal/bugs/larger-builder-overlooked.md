# A hungry step fails while a larger builder is briefly away, or has another image

**Open.** Found by a tester of the scheduling core.

**How it shows.** A step fails with `limit_exceeded` on a small builder while the large one restarts, or has another system image. One that declares its memory fails with `no_builder` while the large one is ejected for a slow link. The tests named `TestAHungryStep…` show each.

**Cause.** `giveMore` and `ejectOutliers` look only at the present members of the step's own pool, and the latter only at their slots.

**To try.** Raise the step's need above a builder that it has used up, and park it. Compare whole sizes before ejecting. No fix was tried.
