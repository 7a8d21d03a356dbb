# A translated project failed as `nondeterministic` once its outputs were collected

Fixed for the generator, and for edges that are known to vary. [Others have another fix](translation-edges-that-vary.md).

**Found by.** Two testers, with `check_type_size` under `-g`, Qt's AUTOMOC and Meson 1.12, and an audit, with precompiled headers, `ExternalProject` and `mktemp`.

**Cause.** These steps claimed to repeat. For the generator, a list named the files to remove, and no list can do: Qt's order varies in `build.ninja` itself.

**Fix.** `quarry init` writes `"reproducible": false`. An older recipe needs that line in its step `configure`.
The translation gives it to the step that lists the tests, to nested builds, and to GCC's precompiled headers, `-flto` and coverage.
A compile behind them is still a hit if the files that it reads are the same. The list stays, for older recipes.

**Cost.** `--check` and audits pass over those steps.

**Tests.** `TestTranslatedProjectsThatVaryMayRunAgain` and `TestTranslatedEdgeWithAScratchFileBuildsOnceCollected`.
Commands with `mktemp` were at first unreproducible too, which hid them from `--check`. They need not be, since [any edge may vary](translation-edges-that-vary.md), and `TestTranslationsRepeat` again demands that `--check` find a forgotten scratch file.
