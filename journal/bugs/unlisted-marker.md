# Open: a marker that comes just after the generator has run is missed

`cmake -B build; touch FAST; quarry ninja -C build`, where `if(EXISTS FAST)` decides only a generated header, builds with the old header and lists nothing. Ninja does the same. Once `quarry ninja` has run on that manifest, the same change [is listed](unlisted-generator-sources.md).

**Cause.** The user's run of the generator is not observed. Its try finds a file that is newer than the manifest, as is any source that an editor has saved.

Comparing the generated files' bytes too would tell the two apart, but logs and dated headers differ in every run. An ordinary edit would then be listed.

**Way round.** Run the generator again.

**Test.** `cmake/marker_before_the_generators_try`, marked.
