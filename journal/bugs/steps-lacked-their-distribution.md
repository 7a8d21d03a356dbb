# CMake and Meson took Debian for another system

Fixed.

**Found by.** [Comparing six real projects](../translation-six-projects.md) with the real tools' files.

**How it showed.** Each project's `.pc` files and rules for installing named `lib64`, where the real tools chose `lib` or `lib/x86_64-linux-gnu`.

**Cause.** Both tools ask whether `/etc/debian_version` exists, and a step saw only `/etc/os-release`. Earlier comparisons ran ninja in a step too, so both sides were wrong alike.

**Fix.** That file, `alpine-release` and `arch-release` are part of the system.

**Cost.** The system's image changes, so earlier results are no hits.

**Test.** `TestTranslatedProjectKnowsItsDistribution`.
