# Small builds of `quarry ninja`, and its size

**The aims.** With nothing changed, twice ninja's time. After one edit, 0.3 s beyond it. Cold, 1.2 times its processor time.
All figures are from three busy cores, which a scheduler, a cache node and a builder of four slots shared with the client. Trust the processor times more than the others.

## Each change by itself

The client's processor time in ms, as medians of 15 builds with nothing to do, or of 5 after an edit. Old and new alternated, except for the second row, whose formats differ.

| change | libgit2, 632 edges | 8,000 tiny edges |
| --- | --- | --- |
| Look up each header, directory and signature once | 126 to 100 | 381 to 323 |
| Use the state's lists where they were read (state 7); after an edit | 368 to 359 | 645 to 495 |
| Ask about files on all processors, beside reading the manifest | 94 to 96, in 77 ms for 86 | 335 to 314, in 245 ms for 301 |
| Search only changed files for includes; after an edit | 402 to 359 | not measured |
| Pass quickly over a step's unchanged sources | 95 to 89 | not measured |

The fourth costs a second round if an edited macro makes an unchanged header include a new one. The third asks about all recorded files, also for one small target.

A wrong turn: `hyperfine` showed 20 to 100 times ninja's time. It changes a variable for each run, so every script was tried again.
I did not store a verdict for the whole build, to be checked by file times alone. It would be quicker than ninja, but would be a second judge beside the rules.

## Where that leaves it

Each cell is ninja's ms, and then Quarry's.

| | nothing changed | one edit |
| --- | --- | --- |
| 8,000 tiny edges | 137; 255 | 917; 1,459 |
| libgit2 | 28; 86 | 596; 1,259 |
| libjpeg-turbo, 328 edges | 13; 45 | 364; 753 |
| pixman under Meson, 117 edges | | 263; 1,479 |

So the first aim is met only on the large project. The program's start alone takes 8 to 11 ms, and the rest of the profile is flat.
The second is missed everywhere. For libgit2, about 120 ms go to storing the program that was linked, 70 to fetching it, 55 to verifying, and 110 to the passes before and after.
Under Meson, ninja links no user of a library whose symbols are the same. Their linker reads the library, so rule 4 has Quarry link all 38.

Cold, on an empty cluster, in seconds of processor time of all nodes, steps and the client. These are single runs:

| | ninja | Quarry | |
| --- | --- | --- | --- |
| libjpeg-turbo, 159 edges | 39.3 | 45.2 | 1.15 |
| yaml-cpp, 38 edges | 41.1 | 47.6 | 1.16 |
| libgit2, 182 edges | 55.6 | 70.3 | 1.26 |

## A week's work

libgit2, libjpeg-turbo, libzip and yaml-cpp under CMake, and dav1d, FriBidi, libfuse and pixman under Meson, each went through 25 builds. Those followed edits of sources, headers and build files, an error, added, renamed and removed files, branch switches, a stash, an option, Ctrl-C and a kill, turns of ninja, a clean and lost records.
None failed or needed `--redo`. Nine times each, all declared outputs were compared with ninja's in a fresh directory at the same path, and were equal in bytes and modes. It found [one fault](bugs/two-thousand-seeds.md).

## Size

The aim was 12,500 lines without tests, and it has about 18,000. I read the root package and about half of the rest for what serves no rule, and found some dozens of lines. A search for repeated runs of six lines found little but imports.

| part | lines | what would go with it |
| --- | --- | --- |
| `generator`, `offline`, `suite`, and part of `translate` | 3,700 | CMake and Meson as generators. They hand on modes, times and removals, which the local half finds on the disk. |
| `manifest`, `logs` | 2,000 | Reading ninja's files, and taking turns with it |
| `view`, `local` | 1,700 | Rules 1 and 4 |
| `command` | 1,200 | Rule 2; the translation shares it |
| `disk`, `state`, `layout` | 1,400 | Records, and so rule 3 |
| `predict`, `snapshot` | 1,000 | Sending only what a step reads. Observation comes too late for that. The compiler could list it, but each source would then be preprocessed on the user's machine. |
| the root, `verdict`, the rest of `translate` | 7,000 | Scheduling and ninja's own rule; waves and verifying; doubts, tries and swaps |

The local half alone has about 14,300. To reach the aim, the translation and a rule would both have to go.
