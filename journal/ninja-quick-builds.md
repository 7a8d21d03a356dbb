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

### A second attempt

The client's processor time in ms, as medians of 15 or 31 builds with nothing to do, all versions in turn. The machine was very busy, and two series of one version differ by a tenth, so compare only within a cell.

| change | 4,000 tiny edges | libgit2, 248 | libfuse under Meson, 113 | kept |
| --- | --- | --- | --- | --- |
| Ask about a directory's files through one descriptor | 200 to 195 | 68 to 63 | 74 to 72 | yes |
| Ask ahead only about files that records name, and in a later pass about those that edges make | 195 to 194 | 63 to 60 | 72 to 67 | yes |
| Take the kinds of the system's files from the listing; Python lists thousands | 201 to 201 | 61 to 59 | 64 to 56 | yes |
| Evaluate each edge's variables once, on all processors | 194 to 200 | 60 to 63 | 67 to 69 | no |
| Give the large maps their sizes at once | 223 to 222 | 64 to 66 | 61 to 62 | no |
| Load the manifest while the credential is read | 222 to 219 | 66 to 66 | 62 to 63 | no; the wall time hardly moved |
| Huge pages for the heap: 2,400 page faults for 11,200 | 201 to 185 | 59 to 62 | 56 to 59 | no; it costs small projects |

After an edit of the 4,000, the first two took the client from 367 to 337 ms.

**The limit.** The program starts in about 12 ms, and needs 6 more for its credential and the handshake by which it learns of quarantines. Ninja has ended after 10 to 20 ms on projects of 100 to 250 edges. So twice its time cannot be had there by any work on the rules, not even by a stored verdict. It would take a second, small program or a daemon.
Beyond that start, a pass costs about 15 µs an edge, spread over a dozen look-ups, of which none has more than 6 % of the whole.

I did not skip the second pass after an edit, which is 55 ms at 4,000 edges. That is sound only if no edge ran on this machine and none is unverified, and it would be one more thing that must be right.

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

Later the same week ran on libevent, libpng and libuv under CMake, and on newer versions of dav1d, FriBidi and libfuse, with the same result.
A newer libgit2 compiles in the commit that CMake saw. After a commit, that object differs from a fresh directory's, as under ninja, and the manifest is listed as unverified with the branch's file as the cause.

## Size

The aim was 12,500 lines without tests, and it has about 18,000. I read the root package and about half of the rest for what serves no rule, and found some dozens of lines. A search for repeated runs of six lines found little but imports.

| part | lines | what it buys |
| --- | --- | --- |
| `generator`, `offline`, `suite`, and part of `translate` | 3,700 | CMake and Meson as generators. They hand on modes, times and removals, which the local half finds on the disk. |
| `manifest`, `logs` | 2,000 | Reading ninja's files, and taking turns with it |
| the root: loading, scheduling, what is due | 1,800 | Rule 1 |
| the root: waves, inputs, verifying; the rest of `translate` | 2,500 | Rule 2 |
| `command` | 1,200 | Which commands rule 2 takes, and which results serve another checkout; the translation shares it |
| `predict`, `snapshot` | 1,000 | Sending only what a step reads. Observation comes too late for that. The compiler could list it, but each source would then be preprocessed on the user's machine. |
| `disk`, `state`, `layout` | 1,500 | Records, and so rule 3 |
| `view`, `local` | 1,700 | Rule 4, and observing a run |
| the root: doubts, tries, swaps; `verdict` | 2,700 | Rules 3 to 7 |

A sixth of those lines are comments or empty. A second search, for repeated runs of four lines and with `deadcode`, found only imports and one function that the tests need.
Libraries could stand in for about 300 lines: the shell's words, Landlock's rules and two hashes. The first must refuse nearly all that a shell's parser accepts, so the checks would stay, and the others would each add a dependency to save some dozens.
Reading the records of earlier releases takes 45 lines, and without it their leftovers pass for sources.

The local half alone has about 14,400. To reach the aim, the translation and a rule would both have to go.
