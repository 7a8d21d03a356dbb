# Three fixes to `quarry ninja` brought faults of their own

**Found by.** A review of those fixes.

| how it showed | cause | fix | test, in `rules` |
| --- | --- | --- | --- |
| A program lost a feature for good after an unrelated header with the name of a dependency's was dropped. | The dependency's file went on trial, and the manifest that was made without it stayed. | If such a file does not come back, the generator runs once more with it. The path of another source is no mention of it. | `trial_leaves_the_manifest_as_it_was` |
| An edge that shares a depfile overwrote an edit. | Every such edge counted as one that ninja would run, so nothing guarded it. | That holds only if the depfile was another edge's when the build began. | `shared_depfile_spares_an_edit` |
| After a refused regeneration, CMake failed in a clone of FetchContent's. | The clone went back to its commit, but kept the files that were new in the other. | Those are removed too, and the message no longer offers to remove git's files. | `refused_regeneration_leaves_a_clone_whole` |

**Cost.** One more regeneration after a trial that a file fails; unmeasured. Leaving out the paths of sources [overlooked copies](dropped-copy-stays.md).
