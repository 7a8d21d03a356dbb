# A source that the generator does not list changed, and nothing was said

**Now listed as unverified.** CMake's `file(READ VERSION)`, `file(GLOB)` and `if(EXISTS)` do not make their files inputs of the manifest. After a change to one, `quarry ninja` built with the old commands, as ninja does, and passed `--strict`.

**Fix.** The generator's try was already observed. Its record now keeps what it looked at in the project. The manifest is unverified once such a file has other bytes, or has come or gone, unless an edge makes it. A source that the generator only asks about may be edited freely.

| option | verdict |
| --- | --- |
| Run the generator. | Ninja would not, so rule 1 forbids it. |
| Fail with `stale`. | Many projects take their version from a header, and any edit of that would fail the build. |
| Try it again, and compare the manifests. | Costs a try for each edit, and misses the other files that it writes. |
| **List it.** | Chosen. It needs no further try. |

**The gap before the try.** The user's own run of the generator is not observed. A file that the try reads counts as changed if its status changed after the manifest's. One that it only asks about counts if the try's manifest also has other commands, since a new marker looks just like a header that an editor saved. Comparing the manifests' bytes would not do: CMake's first run lists more inputs than its second. It also counts if [another generated file differs](unlisted-marker.md).

**Price.** A new file in a globbed directory is listed even if the pattern would not match it, unless it is an editor's backup or lock. A project that asks git for its version is rightly listed after each commit, and with `--dirty` it may be after an edit.

## A cached value has no fix

After `set(V 1 CACHE STRING "")` becomes `set(V 2 CACHE STRING "")`, the cache keeps 1. A user who configures the new sources with `-DV=1` gets the same `CMakeCache.txt`, byte for byte. The first directory is stale and the second is right, so nothing that reads them can tell. To list every cache that differs from the defaults would list every user who gives an option. The cache is therefore the configuration, as the manual says.

**Test.** `cmake/sources_that_the_generator_does_not_list`.
