# A regeneration's files passed for a fresh directory's

**Found by** a tester of `quarry ninja`. A project uses an option before it declares it. After a comment was added, `--strict` passed with another program than a fresh directory's.

**Cause.** Of a first run, only the cache was compared. The files were compared with a second run's.

**Fix.** Quarry notes the files that the user has had as only a first run makes them. If one then becomes the second run's, the build fails with `stale`. The message names the option, which a bisection finds, and the commands to drop or keep it.

**What failed.** At first `--redo` dropped it. A tester showed that this undid `cmake -DBUILD_TESTING=ON`, which leaves the same cache. And a toolchain file that appends a flag listed the manifest, since only a true first run reads it twice. Such a project's first run is now tried without CMake's findings about the compiler, and a repeated flag is no difference.

A directory that was regenerated before Quarry saw it has the same files as that of a user who gave the option its default, and passes. See [the proof](unlisted-generator-sources.md#a-cached-value-has-no-fix).

**Cost.** Such a project needs `cmake -U` after each regeneration. A user who gives that option its default is refused once.

**Tests.** `cmake/regeneration_is_a_second_run` and `cmake/toolchain_that_appends_a_flag`.
