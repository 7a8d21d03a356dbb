# Partly open: `wait -o` deleted a build's sources

**How it showed.** `quarry build --detach` and then `quarry wait ID -o .` replaced the source directory `src` by the output of that name, which [`build -o` refuses](outputs-over-sources.md).

**Found by.** A tester of related cases.

**Cause.** A sealed recipe has the digests of its sources, and not their paths.

**Fix.** Every `build` on a cluster notes the paths in `~/.cache/quarry/sources-1` once it is accepted, and `wait -o` makes the check of `build -o` against them. A note is a link to a list that builds with the same paths share. Notes are removed after 14 days.

Without a note, as for another user or machine, `wait -o` reads the sealed recipe and the listings below it. It refuses to remove a file that has the bytes of a source, unless the outputs hold those bytes too. One unedited file thus guards its whole directory.
It does the same in spite of a note, if a noted path has an output's name in it. That guards a second or a renamed checkout, and sources that were moved.

**What failed.** The first version noted only builds that were detached or interrupted. It also failed every `wait -o` once `sudo` had left a day's directory that the user could not read, as a tester of the fix found. Such a note is now passed over.
The second added a checkout to a note by replacing the link, so checkouts that submitted one key at once dropped each other. Each now makes a link of its own. A tester of the fix found that, and the renamed checkout.
The third trusted the note alone anywhere below the noted recipe, so as to replace an earlier output that had become a source. The same tester lost a worktree inside the checkout that way, and sources in a new subdirectory.

**Still open.** Without a note, `wait -o` replaces a source if each of its files is new, edited or in the outputs too. It also replaces the recipe's file, and a link on the way to a source.
Such a source cannot be told from an earlier output, which `-o` must replace: the cluster has neither its bytes nor its path. Storing paths with a build would change the store, and would not help in a checkout at another path.

**Tests.** `TestWaitReplacesNoSourceOfADetachedBuild`, `TestWaitReplacesNoSourceOfAnyBuild`, `TestWaitReplacesNoSourceOfCheckoutsThatShareAKey`, `TestWaitReplacesNoSourceOfARenamedCheckout`, `TestWaitReplacesNoSourceElsewhereInTheNotedCheckout`, `TestWaitWithoutANoteTellsSourcesByTheirBytes` and `TestWaitPassesOverNotesThatItCannotRead`. `TestWaitWithoutANoteReplacesNoEditedSource` is expected to fail.

**Cost.** One link for each build, and one list a day for each set of local paths. Where it goes by bytes, a `wait -o` that replaces files first fetches the sources' listings, and fails if it cannot. It also refuses an earlier output that holds a copy of a source which the new one lacks, such as a lock file that was copied back. `build -o` does not. The time is not measured.
