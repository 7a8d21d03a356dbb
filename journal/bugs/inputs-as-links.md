# Equal inputs were one file

**How it showed.** Clang took `b/api.h` for `a/api.h` and built a wrong program. A write to one empty file of a `cp -a` changed another, and `gunzip` refused its input. After a few similar steps the inputs were copies, so one identity had two results.

**Cause.** Layers held hard links to the cached files.

**Fix.** A layer holds a copy for each path, checked against the cached file's checksum as it is made. Each copy is verified on its own after a run that opened it. Layers count towards `cache_bytes`, and idle ones go once they take three quarters of it, or 256 MiB more than twice the cached files.
An overlay's data-only layers would spare the bytes, but I know of no way to use them without privileges on the oldest kernel that we support.

**Tests.** `TestEachInputIsAFileOfItsOwn`, and the seeded `TestAStepSeesTheSameWhateverRanBefore`, in `builder/execute`. Both fail without the fix.

**Cost.** Each input of a large step is on the disk twice, and is written once more for each layer or delta that holds it. Nothing is cloned, even where the file system could.
`go test -bench . ./internal/builder/execute` on 4 cores of a machine with a load average near 60, two alternating runs. The files are tiny, and gigabytes were not measured:

| ms | before | after |
| --- | --- | --- |
| first staging of 40,000 files | 1,354; 1,263 | 2,171; 1,439 |
| staging a later commit of them | 4.2; 3.8 | 4.8; 3.4 |
| staging a link of 330 files of 1 MiB, all but one prefetched | 1.3; 2.0 | 3.5; 3.2 |
| a whole compile with 200 headers | 2.2; 3.4 | 2.7; 3.3 |

**Wrong guesses.** That few layers would hold the same bytes. In the tests of `quarry ninja` one builder soon had 22 copies of the compiler, and the run passed 7 GiB. So up to 16 files of 1 MiB or more get a layer each, which all stacks share.

Verifying a copy opens it in a watched directory, so the builder heard its own opens, and every later step would have verified the file again. It now ignores them.
