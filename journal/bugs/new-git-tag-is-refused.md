# A new `GIT_TAG` of an `ExternalProject` failed every build

**How it showed.** After a pin had moved, `quarry ninja` said that the clone script had changed since the download. So did `FetchContent` with Quarry as its ninja.

**Found by.** A tester of the clients.

**Cause.** The edge that clones runs only when ninja would, and had read that script. Quarry did not know that the update step checks out the same tag.

**Fix.** A change to that script passes if this build runs the project's update script (`isMadeUpFor`). Without that step the build still fails, since the clone would stay behind.

**Test.** `rules/external_project_gets_a_new_tag`.

**Cost.** An option that only the clone uses, such as `GIT_SHALLOW`, takes effect at the next clone, as under ninja. The time is not measured.
