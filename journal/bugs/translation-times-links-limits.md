# Translated edges found times in 2000, and missed links and limits

**How it showed.** Small projects, each built by ninja and through `--recipe` in equal steps, gave different files without a word.

**Found by.** A review of the fixes to the translation.

| what differed | cause | fix |
| --- | --- | --- |
| `tar --clamp-mtime` clamped nothing, and built files were older than the system's. | Earlier edges' files had times in 2000, so that steps would repeat. | Notes hold only the order of edges. A step turns it into the last seconds before its command. |
| A change through one hard link missed a name that an unordered edge had made. | Each edge named the file for itself. | A file that only gains a name keeps its identity. A link beside an unordered change of mode or time fails the build. |
| `ln -f a b` was lost if both had one size and time. | Nothing else was compared. | The inode is. |
| A script's own directory in the home was lost. | Only commands were searched for its path. | So are the scripts that they name. |
| The generator's limits on stack, memory, file size and time, and extended attributes | They were not noted. | They are. A default ACL is refused. |

**Tests.** `TestTranslatedEdgesCompareTimes`, `TestTranslationHandsOnLinksAndSettings` and `TestTranslationsRepeat` in `test/e2e`, and `TestOnlyPacks`.

**Cost.** An edge that puts the times of built files in its output no longer repeats, as under ninja. `--check` then fails on it, and so does a rebuild of its lost bytes. Plain calls of `tar`, `zip`, `gzip` and `rcc` keep fixed times, and still repeat.
If the build names a date of the last moments, an edge waits up to a second for each edge in the chain before it, and two more. Two unordered edges whose scripts write one file in a dot directory of the home now fail. None of this is measured.

**Wrong guesses.** At first every plain `tar` kept the fixed times. A later edge that unpacked the archive would have compared those with recent ones. So they are kept only where no later edge could do that.

[Some gaps](translation-gaps.md) remain.
