# The builder's past reached results

**How it showed.** `tar --sparse` packed an input differently on the builder that had made it. A default ACL or a setgid bit on the data directory changed the modes and group of a step's files. `du` of a directory changed after an edit of the same size.

| what a step could see | fix |
| --- | --- |
| holes and flags of an output that the cache had adopted | Steps get [copies](inputs-as-links.md). |
| the data directory's ACLs, group, setgid bit and flags such as case folding | The builder takes them off its scratch directory. |
| whether it had copies or an overlay, which differ in `rename` and in a directory's link count | The inputs alone choose: copies up to 1,024 entries and 8 MiB. Recent steps used to. |
| the size of a directory's topmost layer, and whether several layers had it | A skeleton with every directory and no file lies on top of each stack. It is cached like a layer. |
| how far a kept directory had once grown | One that may pass a block is made anew when its names change. |
| the builder's `ulimit` on stack, memory, file size and time | They are fixed. A builder with a lower hard limit does not start. |

**Tests.** `TestAStepSeesTheSameWhateverRanBefore`, `TestAStepInheritsNothingFromTheDataDirectory` and `TestTheBuildersUlimitsReachNoStep` fail without the fixes. Clearing flags has no test.

**Cost.** Steps of up to 1,024 entries that change their inputs, or are unlike each other, pay for new copies where they had an overlay. A large tree with a new directory pays for a new skeleton. Neither was measured.
Copies no longer count towards `step_disk_bytes`. An overlay for every step would have been simpler, but would have undone [kept copies](../kept-copies.md).

[Some differences remain](directories-by-staging.md).

**Why a builder under a hard `ulimit` does not start.** It could work if it knew which runs had met the limit. But a refused `mmap` or `ftruncate` leaves no trace outside the process, and only a child's parent hears of its `SIGXFSZ` or `SIGXCPU`.
The builder's own process is under the same limits too, and a cgroup bounds it without any of this.
