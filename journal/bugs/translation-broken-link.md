# A translated edge could not break a hard link with an equal copy

**How it showed.** After `cp -p b t; mv t b`, later edges found `b` linked to `a` again.

**Found by.** A review of the fixes to the translation.

**Cause.** A file with its old size, mode and time counted as unchanged, unless it had other names now.

**Fix.** One that had other names before must also be the same file.

**Test.** `TestTranslationHandsOnLinksAndSettings/equal_copy_breaks_a_link`.

**Cost.** None.
