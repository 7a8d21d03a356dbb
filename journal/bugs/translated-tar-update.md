# A translated `tar u` added unchanged files again

**How it showed.** Under `quarry ninja --recipe`, one edge made an archive and a later one updated it. The archive held an unchanged file twice.

**Found by.** A review of the fix that gave translated edges recent times, which caused it.

**Cause.** Each step places the times of built files just before its own start.

**Fix.** The translation refuses an edge whose command calls `tar u`. A call in a script [was mended later](translated-noted-times.md). The recent times stay, since with fixed ones `tar --clamp-mtime` and comparisons with the system's files were wrong.

**Tests.** `TestTranslationLeavesNinjasFiles/updated_archive` and `TestUpdatesArchive`.

**Cost.** An edge that updates an archive which does not yet exist is refused too.
