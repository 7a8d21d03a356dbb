# A hidden dependent option was dropped

**Found by.** A tester's random walk over settings.

**How it showed.** The user gave `-DTELEMETRY=OFF` while the option that it depends on was off. An old answer had Quarry replace the cache, and later the build had it on.

**Cause.** CMake keeps such an option as an `INTERNAL` entry. One that no replay made was taken for a leftover. Reading showed the same guess elsewhere: when an edit brought the option out, its new type made it the regeneration's work, and it was replaced by the default.

**Fix.** The new cache gets each such entry that somebody else's run has made. If they change a file, no cache is swapped in, and they count as answers of unknown origin. An entry whose value is as before is not the regeneration's, whatever its type.

**Cost.** One more configuration when files differ and there are such entries. An edit that brings out a hidden choice is refused once.

**Tests.** `cmake/dependent_option_that_is_hidden`.
