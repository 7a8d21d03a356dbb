# Six real projects, translated

Each project was built and tested from the recipe of `quarry init`, and by the real tools (CMake 3.25, Meson 1.0) outside any step, in a `chroot` with the same paths.
Compared were the names and verdicts in the JUnit files, and each file of the build directory with its executable bit or link target.

That was done four times: cold; after an edit to a library's source; after a build in `build/` of the project, which was then uploaded too; and after every blob had been collected.
Two of the edits broke tests on purpose.

| project | tool | tests | fail after the edit, on both sides | files | cold | edited | built on disk | collected |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| zlib | CMake | 18 | 0 | 85 | same* | same* | same* | same* |
| cJSON | CMake | 19 | 4 | 88 | same | same | same | same |
| Expat | CMake | 2 | 0 | 81 | same | same | same | same |
| Jansson | CMake | 219 | 0 | 91 | same | same | same | same |
| inih | Meson | 18 | 0 | 85 | same | same | same | same |
| Zix | Meson | 24 | 1 | 88 | same | same | same | same |

"Same" leaves out the tools' logs and private records, which a translation removes or empties.

\* But for `infcover`, its object and its `.gcno`. It is built for coverage, so GCC stamps each run.

## What it found

- At first the files of all six differed, since [steps took Debian for another system](bugs/steps-lacked-their-distribution.md).
- zlib spells its flag `-coverage`, with one dash. Such a compile was not known to vary, so it failed `--check`. `TestTranslatedProjectsThatVaryMayRunAgain` now has that spelling.

Only zlib's tests [shared a path](bugs/translated-tests-undeclared-order.md), through their fixtures, and ran once more in order.
