# An edge's second run hands on what does not repeat

**The problem.** Any program may ask which of two files of an earlier edge is newer, or look in `~/.cache`. Under ninja it gets an answer.
But that order differs between runs, since the kernel's clock is coarse and commands run in parallel. So do most caches. Neither can be among the outputs that `--check` compares.

| option | why not |
| --- | --- |
| Put the order in the edge's notes. | Ordinary edges fail `--check`. |
| Call such edges unreproducible. | `--check` would miss most edges that vary. |
| Run the later edge in each order. | One that changes a file, or varies, cannot run twice. |
| Leave one file out of the comparison. | Two results for one identity would no longer be a conflict. |
| Fail an edge that looks for a dropped entry of `~/.cache`. | It fails any two edges that use one tool. |
| **A second, unreproducible step** | It costs a run. |

**The choice.** An edge has an *encore* if some later edge runs a command that the translation does not understand. The encore reads the edge's notes, and ends at once unless that wrote two files or added to `~/.cache`.
Otherwise it runs the command again, and hands on only the files' order and the cache. Only such later edges, and those on the way to them, wait for it. An edge that is unreproducible anyway hands these on itself.

The order is kept in milliseconds and in whole seconds, and no further, so two encores often agree.

A cache is in doubt if the two runs left different outputs, or two unordered edges changed one file there. If a writer names `~/.cache`, an edge that uses that entry fails by name. If none does, it is taken for a tool's own, and dropped.

**Cost.** One more step for each such edge, and a second run of those with two files, such as Bison's, or any with a stamp. Compiles and links neither run twice nor wait.
An edge behind an encore may run again when only the order has changed. Beside an edge that notes the present time, it may wait for as many seconds as the earlier ones spent writing files.

**What went wrong.** At first equal bytes from two unordered edges were no doubt. A test in which both appended one line showed that they are.
