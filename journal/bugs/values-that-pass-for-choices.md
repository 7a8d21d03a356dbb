# Some cached values pass for the user's choices

Open. Release 0.9 does the same, and so does ninja. In each, no source is seen to have changed, and [no replay](../ninja-replay.md) gets the value without being given it. So it is recorded as an option, and the build exits with 0.

**A default that holds the time.** Found by reading, after RocksDB's `BUILD_DATE` was recorded. A project caches `${version}-${now}`, and a new version then does not reach it. A user who gave such a value has the same cache. To refuse both would refuse every first build of RocksDB. To take neither for a choice would drop the user's `-DBUILD_DATE`.

**A value that an option forced while it was on.** Found by a tester. The user gives `-DBIG=ON` and then `-DBIG=OFF`, with no build between, and `BIG` has forced `V`. That leaves the same cache as `-DV=4`. If Quarry saw the commands, it fails the build.

**A value that a file caused which has gone unseen.** Found by a tester. A missing file's directory stands for it, but not if that is the home, `/tmp` or a directory above the checkout, or if its last change was a build's. Those change all the time, and an install prefix that does not exist yet would refuse many first builds.

**Tests.** `cmake/cached_value_with_a_time`, `cmake/option_that_was_on_between_builds` and `cmake/marker_beside_the_checkout_is_removed` are expected to fail.
