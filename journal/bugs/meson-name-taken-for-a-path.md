# `quarry run` started another program than the one named

**Found by.** A tester of daily work.

**How it showed.** A Meson project had `src/test-utils` and `test/utils`. `quarry run build.json^test-utils` started the second.

**Cause.** A path may be written with `-` for `/`. That meaning overwrote Meson's name for the other target, on the guess that it was the likelier one.

**Fix.** A name keeps both meanings, so it is refused with the two paths. A path of the manifest still wins, as it does for ninja.

**Test.** `TestAMesonTargetsNameIsNotTakenForAnothersPath`.

**Cost.** None.
