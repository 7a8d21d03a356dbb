# A step that was still starting was charged Quarry's own program

**Found by.** A tester of the core, by freezing builders. No release had it.

**How it showed.** Under a `step_memory_bytes` of 64 MiB, a copy of `true` failed with `limit_exceeded` if its start took a moment.

**Cause.** Up to its exec, a step's process shares the supervisor's memory, which maps the program from a memfd file. The watchdog had begun to [count such files](unmapped-memory.md).

**Fix.** The watchdog passes over a step whose only process still runs the supervisor's program.

**Test.** `TestAStepThatIsStillStartingIsNotChargedTheSupervisorsMemory`.

**Cost.** Two more system calls for each look at a step of one process.
