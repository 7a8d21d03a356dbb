# Ordinary CMake projects were refused, or did not repeat

**How it showed.** `--recipe` called the manifest of any project with `CONFIGURE_DEPENDS` out of date, and failed two edges that took one lock in `/tmp`. `--check` failed on a generator with `-g` in `CFLAGS`, with `Ninja Multi-Config`, or with a `mktemp` whose file stayed.

**Cause.** CMake checks its globs in an edge that is always due, and that mostly changes nothing. The refusal of stale manifests took it for a stale one.
CMake's probe of the compiler keeps a program, whose debug information has a random path. And all of the generator's `/tmp` was sealed.

**Fix.** The translation runs the manifest's `restat` edges, as ninja would, and refuses only if the manifest is then due or changed. It removes the probe's program. A path in `/tmp` that several commands name is handed on, and no longer refused.
It leaves out files in `/tmp` with the random names of `mktemp`, Python and GCC, unless the project's text has them. A generator that leaves other random names there still does not repeat.

**Tests.** `TestTranslationsRepeat` and `TestTranslationHandsOnMoreThanBytes` in `test/e2e`.

**Cost.** `build-directory` lacks `CMakeDetermineCompilerABI_*.bin`.
