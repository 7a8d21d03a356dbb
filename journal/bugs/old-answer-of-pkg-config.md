# Generators kept what pkg-config said of a library's former release

**Found by** testers of CMake and Meson projects. A `.pc` file changes, and the build kept the old flags, under `--strict` and even after a regeneration.

**Cause.** `pkg_check_modules` keeps its answers as internal entries with no line of help, so they were not known for a probe's. Meson's cache was never compared.

**Fix.** All entries are compared with [a first run's](../ninja-first-run.md). `PKG_CONFIG_PATH` is often set only to configure. A build without it then lists the manifest, and keeps the answers.

**Tests.** `cmake/old_answer_of_pkg_config`, `cmake/pkg_config_path_of_the_first_run` and `meson/old_defaults_and_answers`.
