# A relative path in an option of `init` led nowhere

**Found by.** A tester of daily work.

**How it showed.** After `quarry init -- -DUSER_CONFIG=configs/tiny.h`, the program was built without that header, with exit 0. Meson did not find `--native-file native.ini`.

**Cause.** The recipe started both tools in `/build`, above the project. Only absolute paths were moved, on the guess that others did not matter.

**Fix.** The tools start in the project, so they read each word as they would on the user's machine. `init` refuses a relative path that leads to something outside the project, since no step has that.

**Test.** `TestARelativePathInAnOptionStartsAtTheProject`.

**Cost.** The refusal at first [took too much for a path](init-refused-dots.md). An earlier recipe keeps its command, so `init` must be run again.

**What that broke.** The only relative path that 0.10 found was one from the directory above the project, such as `--cross-file project/board.ini`, and an earlier tester's case used it. `init` still takes that for an option which names a file of settings, if the project has no folder `project` of its own. Other values stay as they are. `TestInitFindsAFileOfSettingsByTheNameThatBuildersGiveIt` shows it.
