# A regeneration that did not end well counted as done

**Found by** a tester of daily work with CMake and Meson. Meson was interrupted after it had written `build.ninja`, and before a script had written `version.h`. The next build had the old version.

**Cause.** The manifest was new by its time, and nothing else was noted. A failure or a kill did the same.

**Fix.** `.quarry/regenerating` names the edge until it has ended well. For ninja's sake, after an interrupt or a failure the new manifest gets a time before any input's, and the log forgets it. Removing it, as ninja does, would leave a directory that cannot regenerate. That is done only if it has lost that edge.

**Test.** `rules/regeneration_that_does_not_end_well`.

**A likely relative.** A tester once saw `meson configure` have no effect after such an interrupt. That did not repeat, in 0.8 or since, with Ctrl-C before or after Meson has written the manifest.
