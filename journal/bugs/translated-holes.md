# A translation filled a file's holes, and kept a directory's old date

**How it showed.** Under `quarry ninja --recipe`, one edge made a sparse image and the next packed it with `tar -S`, into 10 MiB where ninja's archive had 10 KiB. And a directory that an edge had dated kept that date after a compile wrote in it.

**Found by.** A tester of the clients.

**Cause.** A layer has only bytes. A compile's notes had its outputs, and not their directories.

**Fix.** An edge notes that a file has a hole of 4 MiB or more. Later edges then get a hole for each of its blocks of zeros, which [is not exact](translation-gaps.md). A directory gets the time of a compile's output in it.

**Tests.** The rows `holes` and `dated directory of a compile` in `TestTranslationHandsOnMoreThanBytes`.

**Cost.** Each later edge that is no compile, link or archive reads a sparse file once. Not measured.
