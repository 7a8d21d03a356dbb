# A build that was cut short left later edges due for ninja

**How it showed.** Quarry ran an edge again for an unlisted input, got other bytes, and was interrupted or killed. The next build, by Quarry or ninja, ran the edge after it with no guard, and that overwrote the user's edit.

**Found by.** A review of the fixes to `quarry ninja`.

**Cause.** The new output had a new time, so ninja would now run what depends on it.

**Fix.** At first, the outputs of runs that ninja would have skipped got their old times back when a build was cut short. That [misled installs](old-times-skip-install.md), and [another fix](unreached-edges-are-due.md) has replaced it.

**Tests.** `rules/killed_after_a_rerun_made_other_bytes` and its `interrupted_` twin.

**Cost.** Real ninja does not finish such a build: it overlooks the unlisted change, as it would have alone.
