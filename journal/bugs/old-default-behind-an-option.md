# An old default behind an option passed for a choice

**Found by.** A tester of daily work with CMake.

**How it showed.** A toolchain file was edited before the first build, or a branch changed a subdirectory that a new `-D` had added. The build exited with 0 and the old value, and no later edit counted.

**Cause.** Whether anything had changed was asked of the replay with the options that were already known. That replay never read the file.

**Fix.** It is asked of all replays of the check, after the options have been chosen. The last one alone would not do, since a value that is given can spare the file that it came from. Any change takes all trust back.

**Wrong guesses.** All replays at first included the one that is tried in the other working directory. Its looks refused `cmake/left_among_the_sources_by_a_target`.

**Cost.** Such a history is refused once. Each build now records its time as the last check, which writes one small file. Before, only a change among the generator's known files did, so an edit of last week behind an option would have refused that option. A directory in which 0.10 has recorded such a value keeps it until it is configured afresh, since it looks like any option.

**Tests.** `cmake/toolchain_changes_before_the_first_build`, `cmake/old_default_behind_a_new_option` and `TestWalksOverSettings`.
