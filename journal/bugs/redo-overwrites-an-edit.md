# A generator that ran under `--redo` overwrote an edit

**Found by** an audit. Quarry advises `--redo`, and that runs the generator where ninja would not. A file among the sources that the generator writes lost the user's edit.

**Cause.** Only files that the try in an emptied directory had shown to be stale were copied. That missed what the generator writes or removes only in a used directory, and all files of one that cannot be tried.

**Fix.** Before such a run, it is tried as it will run: in place, with the user's variables. Every file that either try changes is copied to `.quarry/replaced`. If it cannot be tried, so is every file of the checkout that has changed since its first run. Copies of files that the run spares are removed again.

**What failed.** A tester showed that the first fix left out git's hooks, a fetched clone's stash, files outside the checkout, and an edit from before the last run.

**Open.** What a generator that cannot be tried writes outside the checkout and the build directory cannot be known beforehand.

**Cost.** One more try under `--redo`, or a walk of the checkout and copies of the recent edits.

**Tests.** `cmake/redo_keeps_what_the_generator_overwrites` and `cmake/redo_of_a_generator_that_cannot_be_tried`. `cmake/redo_of_such_a_generator_writes_outside` is marked.
