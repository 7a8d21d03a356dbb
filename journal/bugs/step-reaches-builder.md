# A step could change the builder's program, and read its credential

**How it showed.** A step whose program was `/proc/self/exe` held the builder's binary on the machine's own mount, and changed its mode. Another read the builder's file in `/usr/local/etc`.

**Cause.** Up to its exec a step shares the supervisor's memory, and so its `exe` link. And steps run as the builder's user, so a mode of 600 hides nothing from them.

**Fix.** Each supervisor runs from a sealed copy in memory, whose mode becomes 0 once it has started. So no step can run it either, which matters because no identity covers it.
Two more ways out are closed: before its exec a step's `/proc/self/cwd` was the builder's directory, and a device under the system directories could be opened.

A node of any role refuses a configuration file in the system directories, also one that a link or a bind mount shows there. The builder's data directory and a bucket's keys get the same check.
A further copy or a hard link there is not found, and a step can still connect to a socket there.

**Tests.** `TestAStepCannotRunTheBuildersProgram` and `TestAStepCannotStartInTheBuildersDirectory` fail without the fix. `TestANodeRefusesAFileThatStepsCouldRead` covers the file. `TestACacheNodeRefusesBucketKeysThatStepsCouldRead` covers the keys. Devices have no test.

**Wrong guess.** That every file has a path. The check at first refused `quarry node <(fetch-secret)`, which had worked (`TestAPipeIsHiddenFromSteps`).

**Cost.** About 66 MiB of memory for each builder. A builder does not start under `vm.memfd_noexec=2`.
