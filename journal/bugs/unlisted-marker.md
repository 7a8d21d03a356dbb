# A marker that came just after the generator had run was missed

`cmake -B build; touch FAST; quarry ninja -C build`, where `if(EXISTS FAST)` decides only a generated header, builds with the old header and lists nothing. Ninja does the same. Once `quarry ninja` has run on that manifest, the same change [is noticed](unlisted-generator-sources.md).

**Cause.** The user's run of the generator is not observed. Its try finds a file that is newer than the manifest, as is any source that an editor has saved.

**Fix.** The generated files' bytes are compared too, and the header is swapped. A dated header differs in every run, which a second try shows.

**Test.** `cmake/marker_before_the_generators_try`.
