# A second configuration was refused for a file that the first had written

**How it showed.** With Ninja Multi-Config, Release failed after Debug if both wrote one undeclared file, as an `ExternalProject` or a `POST_BUILD` copy does. The message called it a leftover.

**Found by.** A review of the fixes to `quarry ninja`.

**Cause.** The records of another manifest's edges were kept, but those edges were no makers. Their files were neither hidden nor known.

**Fix.** Their undeclared files in a separate build directory are kept from this configuration's edges. At first they were treated like those of edges that are gone, [and removed](other-configuration-loses-files.md).

**Test.** `cmake/configurations_share_a_file`.

**Cost.** A change of configuration reruns the edges whose file the other has replaced; unmeasured.
