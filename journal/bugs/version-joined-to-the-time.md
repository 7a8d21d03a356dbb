# An old version passed because it shared a word with the time

**Found by** a tester of CMake projects, before a release had it. A header with `@REV@_@NOW@` named the former commit, under `--strict`.

**Cause.** A word that differed between two tries was excused as a whole, and words went on across `_`.

**Fix.** `_` ends a word. In a long word of which just one number differs between tries, the rest must be equal. Short words are still excused whole, since random names would look alike now and then. It costs nothing.

**Not covered.** [A version within that number](version-and-time-in-one-number.md).

**Test.** `cmake/version_joined_to_the_time`.
