# What a translation's steps still do not hand on

Open. In three cases `quarry ninja --recipe` leaves other files than ninja would in that step, and does not notice. `TestTranslationGaps` in `test/e2e` shows each.

| case | why |
| --- | --- |
| A compile sees one time on all files. That matters to `__TIMESTAMP__`, and to GCC's `#pragma once` in two equal headers. | Setting a file's time makes a step depend on it, so every compile would depend on every generated file. |
| An edge changes the mode or time of a source whose name is not in its command, as by `chmod 600 ../keys/*`. Later edges see the new bytes and executable bit alone. | Asking about every source would run each such edge after every edit. |
| An edge leaves a file in `/tmp` for another, and at most one of their commands names it. | Each step has its own `/tmp`. Tools leave files with random names there, so handing it on would keep steps from repeating. |

The builder knows all that a step changed without asking about each file. If it wrote the notes, and staged files with their times, the first two would close.
`TestRecipeSeeds` keeps clear of the first: its generators date no file that a compile reads.
