# `quarry ninja` made changes twice, and hid what actions wrote

**How it showed.** A target that raises a number in a source raised it by two. A new terminal applied a patch again. Meson's profile-guided build had no profile, and `menuconfig` lost its settings.

**Cause.** Every edge was taken for a function of its inputs, whose earlier files a clean build would not have. That is false of an action, and of an edge that alters a source.

**Fix.** Both are *held* (`held.go`): they run only when ninja would, and once, also across a reload of the manifest. What an action writes is a source for good, under Quarry and, as far as the log dates it, under ninja.
If a file that a held edge read has other bytes, the build fails and names it. Touching the edge's output accepts that.

**Tests.** `rules/source_is_changed_once`, `rules/actions_write_sources`, `rules/action_under_ninja_writes_sources` and `edits/always_run_edge_starts_afresh`.
That script, `edits/killed_while_a_file_is_aside` and `unlisted/left_by_ninja_among_the_sources` demanded what the rules forbid, and were replaced.

**Cost.** A held edge misses changes to the environment and the system. A git `ExternalProject` is no longer cloned in every build. Time is not measured.

**Wrong guesses.** `git describe --dirty` and Python rewrite files that they did not create, so caches had to be exempt. A file in a separate build directory can be a source too, if a clone there tracks it:
a real `ExternalProject` with a patch showed that. A target that writes `version.h` among the sources has no time in ninja's log, so it claims a suspected file by opening it.
Setting that file's mode, as `configure_file` does, at first spoilt the claim, and a real project was now and then refused after several builds by ninja (`rules/version_header_after_ninja`, which meets that only with the right timing).
