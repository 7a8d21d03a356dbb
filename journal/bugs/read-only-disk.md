# A disk turned read-only under a step

**How it showed.** A builder's ext4 met an error and turned read-only. A step passed over its refused write, and 307,100 of 1,988,890 bytes entered the trace. A step that stopped at the error failed its build.

**Found by.** A tester of builders' faults.

**Cause.** Outputs can still be read from such a disk. The builder tests it with a write every 250 ms, but no report waited for that.

**Fix.** After each run the builder sets its directory's time, which takes no room. If that fails, the run is a fault of the builder's, whatever its outcome.

**Test.** `TestARunCountsForNothingIfTheDiskTurnedReadOnly` fails without the fix. Both forms of the tester's case pass, on a loop device with ext4 and `remount,abort`, and with XFS that is shut down.

**Cost.** One call for each step, unmeasured. An I/O error that leaves the file system writable is [still unseen](unseen-refusals.md#still-open).
