# Open: a file that an always-run edge marks is made again in every build

**How it showed.** A custom target runs `setcap` on a program, and a later edge packs that. With no edit, each of eight builds took the program from the cache again, and three also packed it again. The files were right. Ninja runs only the target.

**Found by.** A review of [the fix that heeds attributes](generated-file-only-bytes.md), which brought it in.

**Cause.** Before an edge that has marked another's file runs again, `rewind` has that file made anew, so that no old mark stays. For an always-run edge that is no action, that is every build. Why only some builds pack again is not known.

**Rejected.** Keeping the file while the edge's record holds. An always-run edge may choose its mark by what no record has, such as the clock, or by the mark that it finds. The file would then differ from a clean build's, which is worse than a needless run. This was not tried.

**Way out.** Run `setcap` in an edge with a stamp file.

**Cost.** One needless run or fetch in every build, and sometimes those of its readers. The time is not measured.

**Test.** `rules/always_run_edge_gives_attributes`, which is expected to fail.

**Outcome.** Gone with the undo: Quarry reruns nothing on the user's disk. See [the new rules](../ninja-rules.md).
