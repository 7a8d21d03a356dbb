# Sealing the next commit's recipe

## The problem

A builder sealed each generated recipe from nothing: 380 ms of CPU on 32 cores, and 75 MB of garbage. A storm of 200 builds in
5 s has 0.8 s of CPU for each, for everything. Yet one commit's JSON is the last one's, or nearly, and only a few sources differ.

## Options

| Option | Verdict |
| --- | --- |
| Remember the whole draft, by the digest of the file | Not built. One new file or a version stamp would lose all of it. |
| Cut the text by a rolling hash, and hash the chunks | Not built. A chunk must end between steps, and that takes parsing. |
| Remember sections of steps, and compare their bytes | Chosen. |

A section ends after a step whose name has a certain hash, so an edit moves no later cut. Between two steps, the parser looks up
the next 512 bytes, and skips the section that it finds if the file has exactly its text. Nothing is hashed to find that out.
Pages are remembered under the digests of their steps' text and the content of their local paths. Names, references and cycles are
checked in full each time, so no fault can hide in what is remembered. A test seals 40 edited recipes with and without a memory,
and requires the same digest or the same fault at the same place.

Sections also made a first seal cheaper. Each interns its references in a table that fits the processor's cache, and sorts its
own names, which leaves a merge. Pages are written straight into bytes while the steps are being linked.

## Figures

`go test -bench Seal ./internal/recipe/seal`, old and new alternately. No source is read. The next commit changes five commands.

| | before | a first seal | the next commit |
| --- | --- | --- | --- |
| 40,000 steps, one core | 118 ms | 94 ms | 29 ms |
| allocated, one core | 56 MB | 44 MB | 11 MB |
| 40,000 steps, 32 cores | 69 ms | 36 ms | 24 ms |
| 500,000 steps, 32 cores | 891 ms | 346 ms | |
| 400,000 steps, 32 cores | | | 328 ms |

A recipe of 400,000 steps does not fit the memory, and is sealed from nothing. On a cluster in a storm, a warm builder spends 90 ms of
CPU on a build in all: staging, sealing, uploading, and one compile.

## Wrong guesses

**That a first seal had become twice as cheap on one core.** That compared runs minutes apart on a busy machine, where the old code
took from 118 to 256 ms. Side by side it is a fifth.

**Serial numbers for steps.** Pages were first remembered by the serial numbers of their steps. An edit gave new numbers to the 128 or so
steps of its section, and those lie in many pages: a fifth of the time went into encoding pages that had not changed. Digests of each
step's text halved the allocation, from 24 to 13 MB.

**Leaving repeated paths to the scanner.** It saves a few milliseconds in series, but the scanner reads a file once for each
mention, so the compiler would have been hashed for each of 600 sections. The paths are made distinct again.

## What is left

Most of the 29 ms is linking, merging and looking up paths, which wait for memory. The first two could be remembered for a file whose
names and references are unchanged. That would save under 2% of a storm's budget, and was not built.

In a new process a seal on 32 cores took 340 to 360 ms of CPU, with the collector off. With the heap on huge pages it took 210 to 290 ms
in three runs of four, and 407 ms in the other. So page faults are a large part of a client's cost.

## By directories and by shape

The 29 ms left out the look-up of 40,000 paths, and a storm has colder processor caches: there a builder spent about 100 ms on each seal. That is on every build's critical path, so the rest was built after all.

- A section keeps what its paths held, and the digests of their directories. It looks into a directory only if that is another one now, or if the step wrote to it.
- Linking and sorting read only names, outputs and references to steps. A digest of those is the file's shape, and a shape that was linked once is not linked again.

`BenchmarkSealNextCommit` now has directories, and changes five sources besides five commands. On one busy core it takes 10 ms, and 20 ms if a step also has a new name.
A fifth of the 10 ms is comparing the text, which no design avoids.
On a busy machine, a real builder with one processor sealed 14 commits of 40 edits each in 16 to 33 ms, after a first seal of 124. That includes 9 ms to read the file.
It was 26 to 49 ms while only files were taken from a directory's listing, and not the directories of headers in it.

Linking only the changed sections would remove the other 10 ms. It was not built: a removed step must be checked against all that name it, which takes an index that outlives the file.

## Recipes of 350 MB

A client took 2.5 to 5 s and 1.4 GiB for 40,000 steps that list 210 headers each, with nothing to run. I expected the parser, and was about to intern its inputs. But sealing took 2.3 of the 5.3 CPU seconds, and the upload the rest.
A cache node refused to prove more than 128 MiB of trees, and said so only at debug level. So the recipe was never marked as whole, and each upload encoded all pages again, to list millions of repeated headers.
A node now proves such a suggestion in halves, the deeper first. The upload then takes 4 to 8 ms, and the client 3.2 CPU seconds and 750 MiB. On 16 quiet cores `load headers` gave 0.52 s and 733 MiB. Until the mark is there, the client still takes 1.2 to 1.5 GiB.

## Merging

A merge copied 96-byte claims, sorted what was sorted already, and allocated at each level. It now works in pooled memory, and `MergeRoot`
keeps no directory. `go test -bench Merge ./internal/content` on one core, the better of two runs:

| | before | `Merge` | `MergeRoot` |
| --- | --- | --- | --- |
| a source, and 200 headers in other directories | 3.0 µs | 1.9 µs | 1.2 µs |
| a source among 200 headers | 48 µs | 36 µs | 26 µs |
| 200 separate headers | 80 µs | 55 µs | 37 µs |
| 40,000 objects | 22 ms | 17 ms | 12 ms |

What remains is mostly SHA-256 and hexadecimal digits, which the format fixes.

## A builder's first seal

On 1,000 builders of one core, a builder's first seal of a recipe took 0.7 s, and later ones 0.07. A few builds in a hundred meet one, which decides the 99th percentile.
The profile is flat: parsing 45%, remembering 19%, pages 17%, with page faults throughout.

| option | verdict |
| --- | --- |
| Tune it | It would have to be five times as fast. |
| Fill the memory from a sealed recipe | No. Sections are known by their text, which sealing drops. |
| Run the generator on spare builders | No. A step runs once. |
| **Store one text as a sample, and seal that while the generator runs** | Built. |

A builder offers a recipe of 2 MiB or more if its lease named no sample, at most once a minute, and uploads it after its report. The leader keeps the first for an hour.
Four builders of one core each, and a generator that takes 9 s. Seals in ms, one run:

| | the first build | the next four, on all four builders |
| --- | --- | --- |
| before | 268 | 77; 254; 413; 495 |
| with a sample | 218 | 28; 34; 24; 19 |

A generator that ends sooner than the sample is sealed gains less, or nothing.
