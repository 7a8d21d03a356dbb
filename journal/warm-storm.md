# The warm storm: bare listings, and a line for brief generators

**The problem.** `load warm-storm --slots 32` took 30 s, against a target of 7. Its 200 generators usually take 0.115 s each, and here took 18 s side by side.

## Where the time went

Each generator that runs beside others needs a [view](views.md) of its own. Its listings handed the kernel an inode for each of 46,000 files, of which it opens about 900.
So 200 views added nine million entries to the kernel's cache of names, and the 200 checkouts have as many again.

This virtual machine boots with `dhash_entries=131072`. At the 26 million entries that the machine reached, a chain is 200 long, and every process walks one for each name that it opens.
Of the generators' 457 CPU seconds, 250 were such walks, mostly in listings. A kernel that sizes the table by its memory should suffer far less, which was not measured.

## Two changes

**Bare listings.** A view of over 4,096 entries lists a file without its inode, unless the kernel has that already. A step that looks up more than an eighth as many files as were withheld gets full listings again.
The kernel caches less, and nothing in a new way. The property test runs with both kinds of listing.

**The line.** Half as many brief generators as a builder has processors run at once, and each takes over the view of one before it. On one builder, 32 of them used four views.
Brief means that the lease gives a usual time under 2 s. Nobody waits unless half of the machine's processors have work. The first in line looks again every 25 ms: looking once had let a burst of 0.2 s hold generators for 3 and 6 s behind one that slept. A place lapses after 3 s and a wait after 10, in case the guess was wrong.

These are CPU seconds of the whole storm, from one run each, with the generators' by `perf`. Other work kept the machine's load above 200, so wall times mean little. The first run was the most disturbed, and an earlier one had the builders at 89.

| | generators | builders | clients | caches and schedulers | wall, s |
| --- | --- | --- | --- | --- | --- |
| before | 457 | 105 | 206 | 40 | 105 |
| bare listings | 124 | 70 | 174 | 31 | 32 |
| and a line with bounds of 1, 2 and 5 s | 105 | 58 | 173 | 29 | 28 |
| with bounds of 60, 4 and 30 s | 59 | 37 | 154 | 25 | 18 |
| **as built** | 61 | 37 | 143 | 25 | 21 |

The first bounds let most generators pass, and I did not find out by which. The only time known when a storm begins is that of a run on a cold view: 0.57 s in the run that logged it.

| other options | why not |
| --- | --- |
| `READDIRPLUS_AUTO` | Untried. The kernel asks for the start of each directory in full, which is much of a small one. |
| Never hand over inodes | A walk that looks at each file would pay a round trip for each. |
| Wait for any view that is being filled | Long generators would wait for each other. |
| Share unchanged directories among views | The kernel gives a directory one parent, and would move it from view to view. |

## What it costs

CPU ms of server and step together, on a new view of 10,000 small files, in two runs:

| | full listings | bare |
| --- | --- | --- |
| `find` | 160; 159 | 27; 23 |
| `ls -lR` | 182; 180 | 162; 187 |
| list all, and only then read each file | 829; 798 | 1,160; 994 |

A builder pays the last only for files that the kernel does not have. A brief generator that mostly sleeps now waits on a busy machine, where it need not have.

## The floor

With about 15 s for the other steps, the storm now takes 280 CPU seconds, or 8.8 s of 32 cores. **So the target is still missed.**
If each client took the 0.6 s of a lone one, each generator 0.115 s and the builders 0.1 s a build, it would be 200, or 6.3 s. What is left to try:

- Clients spend two fifths of their time in the kernel's chains, on their own checkouts' names. Only a scan that does not look up each name would avoid that.
- A generator still takes 0.3 s, a third of it to open 1,800 paths through a new overlay. Keeping the overlay mounted would be a new kind of reuse, since its own caches hear of no change.
- The 32 first runs fill a view each. Fewer places would mean fewer views, but leave the cores of a large builder idle.

**A wrong guess.** The lock of the kernel's hash of inodes stood out in a profile of generators alone. In the storm, it and its chains were 7% of their time.

## Running it again and again

Making and removing nine million links took minutes. They are now made by directory, from a different place in each clone, and `--checkouts-in` keeps them for later runs of both storms.
Each client still has a new home and each run a new cluster. On 32 cores a whole run takes 60 s, and the first 63 to 79.

An independent trial made 297 builds, six at once, of trees of 4,800 files whose kinds, modes and bytes changed at random. Each listing, size and hash in the step equalled the disk's.

## With 0.10

One run at 0fc429d3, on 32 cores whose host kept them waiting for 168 s in all, took **13.5 s, which misses the target**. Clients used 183 of the 347 CPU seconds, steps 78, builders 56, schedulers 17 and caches 13. So evaluation is a twentieth of it, and the clients alone would fill 32 cores for 5.7 s.
