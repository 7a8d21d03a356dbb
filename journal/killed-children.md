# Open: a child that is killed from outside

If a person, or a daemon such as earlyoom, kills a child of a step, and the step passes over that and exits with 0, its result is recorded. Kills by the kernel for memory are [counted](starved-successes.md), and a step that fails by such a signal runs again.

Only a process's parent or tracer learns how it died. Tracing every step would take `ptrace` from debuggers and sanitizers. Running a step again because its log says "Killed" would run sound steps twice.

`TestAChildThatIsKilledFromOutsideSpoilsTheRun` shows it.
