# What the program costs before it does anything

**The problem.** A build with nothing to run had become slower than in 0.9, and the start of `quarry` was a twelfth of a cold Go build's CPU. Each client starts it once, and so does each step of a Go project.

`GODEBUG=inittrace=1` showed that the packages allocate 4.2 MB while they are initialised, where 0.9's allocated 3.0. Go's collector first runs at 4 MB. So each start now ran it: that was a fifth of a profile, and compiling about 140 regular expressions was another fifth. One pattern with `{24,1000}` in it took 0.6 MB alone.

| option | why |
| --- | --- |
| Mend only the dearest patterns. | The next ones would pass 4 MB again. |
| A small program of its own for steps. | It would not help the client, and Quarry would be two programs. |
| **Compile each pattern on first use.** | Chosen. In tests they still compile at once, so a bad one fails its package. |

Initialisation now allocates 2.1 MB, which is mostly libraries and protobuf's descriptors. On a busy development machine, two series of 60 runs of `quarry --version` took 21 and 24 ms of CPU in 0.9, 32 and 35 ms before the change, and 16 and 21 ms after it. Only the ratios mean anything there.
