# `wait -o` deleted a build's sources

**How it showed.** `quarry build --detach` and then `quarry wait ID -o .` replaced the source directory `src` by the output of that name, which [`build -o` refuses](outputs-over-sources.md).

**Found by.** A tester of related cases.

**Cause.** A sealed recipe has the digests of its sources, and not their paths.

**What failed.** Trying to recognise sources. `build` noted their paths for 14 days, and `wait` compared bytes where it had no note. Three rounds of fixes each lost another case: checkouts that shared a key, a renamed checkout, a worktree inside one.
A source whose every file was new or edited could not be recognised at all.

**Fix.** Recognise outputs instead. Each `-o` appends a hash of each output's path and content to `~/.cache/quarry/written-1`. Whatever may be a source is replaced only if it hashes to such a line. For `wait` that is everything.
For `build` it is what lies inside a source directory, which was replaced unasked before. The notes of paths and the comparison of bytes are gone. A lost line costs a refusal, never a file.

The check comes after the download, just before the renames. What already equals the output is left alone and not noted, or a source that a formatter had not changed would pass for an output from then on.

| rejected | why |
| --- | --- |
| The record alone, for `build` too | `build` knows that a path outside its sources is none. It would refuse every output of the last release, every restored CI directory, and any tree in which a program had left a `__pycache__`. |
| A record inside the directory | It would be shipped with the outputs, and change a source directory's digest. |
| Extended attributes | Links cannot have a user's, nor can some file systems. |
| Times and inodes in place of content | An edit within one tick, or through a mapping, leaves no trace. |

**Cost.** 33 bytes an output, in a file of at most 8 MiB. `wait -o` reads what it replaces. It refuses an earlier output that was moved, or written by another user or an earlier release. The time is not measured.

**What was left.** An edit between the hashing and the rename [was lost](edit-lost-during-output.md).

**Tests.** `TestWaitReplacesNoEditedSourceOfAnotherUsersBuild`, `TestWaitReplacesAnEarlierOutputOnlyIfItIsUnchanged`, `TestASourceThatEqualsItsOutputStaysASource`, `TestBuildReplacesNothingOfTheUsersInsideASourceDirectory`, and the other `TestWaitReplacesNoSource…`.
