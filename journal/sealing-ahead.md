# Sealing and storing while the generator runs

**The problem.** In [the second Day on 1,000 builders](day-on-a-farm.md), sealing and storing configure's recipe took 114 ms at the median. On one core here it took 30.
The difference was drift. Twenty-six builders shared the configures, so each met the edits of many commits at once. With 150 sources edited between runs, I got 96 to 164 ms too.

A profile of one such run had 50 ms of Go's collector, 22 of encoding pages and 20 of packing them.

**The choice.** A generator's text hardly differs between commits. What differs is the content that its paths name, which is known before it starts. So while it runs, the builder seals its last text among the new inputs, and stores that.
The real seal then finds the pages in its memory, and the upload finds them in the cache. Both still check everything, so a wrong guess costs only work and some garbage. Generators that usually take under 2 s do without.

Between a generator's end and its report, the heap may also grow twice as far before it is collected. I did not measure the two changes apart.

| one core of a busy machine, 150 edits before each run | before | after |
| --- | --- | --- |
| sealing, ms | 97; 52; 51; 60 | 41; 31; 31; 31 |
| storing, ms | 67; 43; 104; 57 | 7; 9; 10; 7 |
| the builder's CPU, ms | 212; 140; 211; 149 | 243; 167; 180; 162 |
| the generator's 0.2 s of work took, ms | 199; 210; 207; 210 | 401; 279; 296; 288 |

So a generator that keeps a builder's only core busy throughout gains nothing. One that waits, or leaves a core free, gains about 90 ms.

## When the text is the same

On 1,000 builders, sealing configure's recipe still took 73 ms on average. The real seal read 8 MB into new pages and went through every section. Two generators on one builder also spoiled each other's preparation, since a `seal.Memory` knows only the last nodes of a section, and the second gave up if the first was sealing.

Most commits leave the text as it was. So the seal of the sample now notes each answer that it got about a file or directory (`outputs/rehearsal.go`). If the generator writes the same bytes, and its files give the same answers, that seal is the result. Anything else falls back on the real seal.
Checking that the step wrote nothing but its recipe would have been simpler, but real generators also write logs and caches.

`BenchmarkGeneratedRecipe/long` on one core of a busy machine, side by side, took 11.8, 12.6 and 13.0 ms to seal without this, and 4.5, 4.9 and 5.1 ms with it. That has one generator at a time, and cheap pages. In the next run on a farm, at `9893a1d4`, sealing took 7 ms on average. Its builders had a core each, so not all of that gain is from here.

`TestARehearsalServesOnlyIfTheRunLeftTheSame` has 14 cases.

**Outputs.** A builder with one core now copies a step's outputs to its own cache after the upload, where it did so beside the packing. That is a few milliseconds for each megabyte [while pages are dear](fresh-pages.md), and is unmeasured.

## Its receipts serve too

With the rehearsal taken as the seal, the farm's sealing fell from 73 to 10 ms, but its storing rose from 18 to 44. That store wrote nothing. It asked three owners about each page that the same builder had stored seconds before, which is a request to every cache node, on a core that was still clearing the generator away. That work had probably been hidden in the long seal before.

So the rehearsal keeps its upload's receipts, and the report carries those. They are like the first receipts of a long upload: the ledger refuses them if a node has restarted or the period has passed, and the builder then uploads as usual. A log is uploaded by itself, and its receipts are added.
The rehearsal now also stores the directories that merging the inputs has made, which only the real upload did.

A generator of 40,000 steps and 600 pages ran on a busy machine with twelve cache nodes, and one source changed before each run. From its end to its report took 9.4 to 12 ms in four runs before, and 1.6 to 2.5 ms after. Storing itself now takes 0.02 ms.
A generator whose inputs are small enough to be copied gains nothing, since its files count as written and the rehearsal does not serve.
