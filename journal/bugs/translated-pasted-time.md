# A `__TIMESTAMP__` that no text spelled got the wrong time

**How it showed.** Under `quarry ninja --recipe`, the generator or an edge gave dates to over 100 files, as unpacking an archive does. A compile whose `__TIMESTAMP__` was pasted together printed a time in 2000.

**Found by.** A review of the fixes to the translation.

**Cause.** To date a file, a compile must copy it. So compiles got that many dates only if the project's text had the macro's name.

**Fix.** Those dates are noted apart. If there are any, a compile first runs its preprocessor, and gets them all if that prints a time, or fails.

**Tests.** The rows on a pasted macro in `TestTranslationHandsOnMoreThanBytes`.

**Cost.** After such an edge, each compile is preprocessed twice, and each dated file has a small note. One with a response file or a second call gets all dates unasked. Not measured.
