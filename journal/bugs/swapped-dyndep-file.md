# A swap made a script run that ninja would skip

**Fixed.** In seed 749 of the differential test, an edit that kept its time made a dyndep file stale. Quarry swapped in the right one, which gave the script `importer` a newer input, and the script ran on the user's disk. Ninja ran nothing. That broke the first [rule](../ninja-rules.md), and could overwrite an edit.

**Cause.** Before a swap, Quarry walks the later edges to see that each is harmless or due anyway. It walked the graph as it was, but a dyndep file is part of the graph.

| option | verdict |
| --- | --- |
| Count the dyndep file as an input of the edges that name it. | Mends the seed. But the new file can also give a harmless edge an input whose script nobody needed, or an output that a script reads. |
| Load both files, and compare what is due. | A second planner, for a rare case. |
| **Swap neither a dyndep file nor anything from which one is made.** | Chosen. The build fails by name, and `--redo` gets through, as for a stale manifest. |

**Two more holes** came from reading the walk, and a case showed each on the old program. No seed had.

- It stopped at an edge that is due anyway. With `restat`, that edge would leave its output alone under ninja, but not after the swap, and so a script after it ran. The walk now goes on to the end.
- An edge that gets `restat` from a dyndep file seemed due while that was not loaded. Until then it now counts as having `restat`.

**Tests.** `rules/stale_dyndep_file_is_not_swapped`, three cases named `rules/swap_before_*`, and `TestSeedsThatOnceFailed`.

## `--redo` did not mend an overwritten output

In seeds 716, 725 and 839 the advice was `--redo`, which ran the command on the damaged file. `ar` refused it, `touch` kept it, and a command that spares an existing output was refused again for ever.
Better advice would have passed the seeds, but left `--redo` useless there. A missing output is ninja's own way to be due, so `--redo` now first moves the edge's edited outputs to `.quarry/replaced`, by the exchange that swaps use. That also keeps an edit which it used to overwrite.
Only declared, untracked files in a separate build directory are moved. The case is `rules/redo_mends_overwritten_outputs`.

Seeds 1011, 1089, 1097 and 1128 of `TestUsersWork` had the like with an undeclared file: a marker kept each run from replacing it, and the advice stayed `--redo`. Once a run has not helped, the advice now names the old file that the edge met.
