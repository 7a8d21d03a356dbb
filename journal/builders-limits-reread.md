# A second reading of the builders' limits

Several wrong results are said to have no fix. A model that had not written those proofs read each, and looked for a way that it had missed. It read the reports and the code, and repeated none of the earlier attempts.

| limit | verdict |
| --- | --- |
| An unguarded builder misses [a handled signal](bugs/killed-children.md) | The proof holds. Another user id for steps would not help, since a user namespace's owner may signal all that is in it. Landlock can only stop signals that leave a sandbox. |
| It misses [a child's brief pause](bugs/paused-steps.md) | It holds. Only the parent, a tracer or a privileged listener hears of a stop. |
| Its steps share [locks on devices](bugs/locks-on-devices.md) | This is no proof, but two real attempts failed. A regular file in place of `/dev/null` would have its own locks, and would change what far more steps see. |
| Without FUSE, [times, locks and rot](bugs/system-times-and-locks.md) reach results | It holds as a matter of cost. A checked copy of the whole system for each step would end it, at several gigabytes a step. |
| It misses [a refused descriptor, terminal or watch](bugs/unseen-refusals.md) | It holds. Only a tracer or BPF sees what a call returns. For inotify on a guarded builder it did not hold, and that is fixed. |
| A step can notice [`EXDEV`](bugs/silent-cross-device.md) | That is no wrong result. The inputs are in the identity, so all runs of a step agree. The known issues now list it among the lesser ones. |
| A `portable` program [singles out a path](bugs/portable-part-of-a-path.md) | The proof holds: no finite number of runs tells the two programs apart. |
| A step [depends on the clock, on chance or on the machine](what-authors-vouch-for.md) | It holds. It lacked a marked test and a known issue, and [now has both](bugs/steps-that-vary.md). |

Plain ninja on the same machine is misled in each of the first five. So the manual states that as the bound of an unguarded builder, and no further detector is added. Its results never serve a guarded builder, since guarding is part of every image.
The bound has one exception, [a mapping that is made during a copy](bugs/mapped-inputs.md#a-mapping-that-is-made-during-the-copy), which comes from Quarry's own overlay.
