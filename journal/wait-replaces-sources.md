# Partly open: `wait -o` deleted a build's sources

**How it showed.** `quarry build --detach` and then `quarry wait ID -o .` replaced the source directory `src` by the output of that name, which [`build -o` refuses](outputs-over-sources.md).

**Found by.** A tester of related cases.

**Cause.** A sealed recipe has the digests of its sources, and not their paths.

**Fix.** A `build` that returns before the result, by `--detach` or because it has to stop waiting, notes the paths in `~/.cache/quarry/sources-1`. `wait -o` makes the check of `build -o` against them. Notes are removed after 14 days. The first version failed every `wait -o` once `sudo` had left a day's directory that the user could not read, as a tester of the fix found. Such a note is now passed over.

**Still open.** Without a note, `wait -o` replaces what is there: for another user, machine or checkout, after a `build` that was killed or saw the result itself, or once the note is gone. Noting every build would fill the cache directory of a large project.

**To try.** Have `wait` fetch the sealed recipe, and refuse to replace what has, or holds, the digest of a source, unless it equals the output. That misses sources that were edited since.

**Tests.** `TestWaitReplacesNoSourceOfADetachedBuild` and `TestWaitPassesOverNotesThatItCannotRead`. `TestWaitReplacesNoSourceOfAnyBuild` is expected to fail.

**Cost.** One file for each such build, as long as its recipes' local paths. The time is not measured.
