# A translation's steps lacked what the generator had

**How it showed.** A header pinned beside the project was replaced by the one in `/usr`, `SOURCE_DATE_EPOCH` was dropped, and sources above the CMake directory were missing.

**Cause.** `--recipe` mounted only the source and build directories, and gave steps no variables.

**Fix.** Inside a step, it mounts all of `/build`, and hands on the environment, the umask and `/tmp`. Elsewhere it passes only the compilers' variables, since a user's environment may hold secrets.
It refuses a manifest that ninja would regenerate. The last step fails if its system is not the generator's, as when `--platform` is forgotten. That compares `os-release` and the names and sizes in `/usr/bin`, so platforms that differ only elsewhere pass.

**Tests.** `TestTranslationLeavesNinjasFiles` in `test/e2e`, and `TestResultNeedsTheGeneratorsSystem`. No test has two real systems.

**Cost.** A change to any of the generator's variables, or to a file that it leaves in `/tmp`, runs every edge again.

**Wrong guess.** I took it that compiles were recognised inside a step. They never were: every step has a limit on file size, which made all commands count as not understood.
So compiles did not wait for generated headers, as the code meant them to. A test that should have failed, and passed, showed it.
