# CMake keeps what pkg-config said of a library's former release

**Open.** A wrong answer, found by a tester of CMake projects. A `.pc` file changes, and the build keeps the old flags, under `--strict` and even after a regeneration. A fresh directory cures it.

**Cause.** `pkg_check_modules` keeps its answers as internal entries with no line of help, so they are not known for a probe's.

**A way to a fix.** Compare the entries of each prefix that has a `__pkg_config_checked_` entry. That needs care: `PKG_CONFIG_PATH` is often set for the first run only, and a try without it would call right answers old.

**Test.** `cmake/old_answer_of_pkg_config`, marked.
