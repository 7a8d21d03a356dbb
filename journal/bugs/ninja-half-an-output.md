# Half an output stayed after Ctrl-C, and was used

**Found by** a tester of daily work with CMake and Meson. `test -f OUT || fetch >OUT` was interrupted. Ninja's next build took the half for the whole, and so did Quarry's if the edge could not be tried.

**Cause.** Ninja removes the outputs that an interrupted command has changed. Quarry only left the edge due.

**Fix.** They are moved to `.quarry/replaced`. That also follows if a command dies of such a signal before Quarry has noticed its own. After SIGKILL they stay, as under ninja.

**Test.** `rules/interrupt_sets_half_an_output_aside`.
