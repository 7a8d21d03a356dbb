# A step that ran again unobserved was a wrong hit, and Rust ran twice

**How it showed.** A check left the same stamp in its [cut run and its unobserved one](cut-transfers.md#a-run-without-the-tracer), but opened a file only in the second. After an edit that should fail it, it was a hit.
Also `rustc` and `cargo build` ran twice in every workspace step, and a debug build lost its hits.

**Found by.** A tester of the fix.

**Cause.** Equal outputs let the first run's observations stand for the second. And every ignored signal in a traced process with threads counted as a risk, such as the end of the linker in `rustc`.

**Fix.** A result of an unobserved run depends on all inputs.
A child's SIGCHLD is no risk if the thread that started the child takes it, did not block it, was not stopped, and has no other signal waiting. Then the kernel has woken no other thread, and the tracer mends that one's call (`sandbox/tracer/wakeups_amd64.go`).

**Test.** `TestAStepThatObservingMayHaveCutShortRunsAgainUnobserved` fails without either half. The tester's `rustc`, `cargo build` and `cargo build --release` of one file each run once, and keep their hits.

In 240 runs of a Python program whose thread wrote while up to four children ended, 12 writes were cut. All were among the 165 runs that counted as at risk.

**Cost.** A step that does run twice is a hit only for the same inputs. Chance can still bring that on such a program, as when a child ends before its parent has finished starting it, or two end at once. A `cargo build` of 13 small crates ran twice in 5 of 12 tries on four overloaded cores.
The tracer cannot see what a woken thread was doing, nor whether a program checks its counts. A second run costs time, and the other choice is a wrong result, so that stays.
