# A fetch recorded other bytes than it verified

Found by a tester of the cache nodes and builders.

**How it showed.** Some bytes of a download rotted on the builder's disk while the rest was on its way. The entry for that `integrity` then named the rotten file, for every later build.

**Cause.** The download was hashed on its way to a file. The output was then collected from that file like any step's, and nothing compared the two hashes.

**Fix.** The output is built from the hashes that were taken for the check, and the disk is not listed or hashed again. For a module, each member is hashed in the very reading that gives Go's hash. Other bytes on the disk fail the upload, which is the builder's fault, so the fetch runs again.
If a module's archive is refused, it is first compared with what arrived, so that no server is blamed for the disk.

**Cost.** None: a fetch reads its files once less. A fetch's identity holds the builders' behaviour, so no entry of 0.10 is a hit.

**Test.** `TestAFetchGivesTheBytesThatItVerifiedOrIsAFault`.
