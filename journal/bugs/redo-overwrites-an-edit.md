# A generator that ran under `--redo` overwrote an edit

**Found by** an audit. Quarry advises `--redo`, and that runs the generator where ninja would not. A file among the sources that the generator writes lost the user's edit.

**Cause.** Only files that the try in an emptied directory had shown to be stale were copied. That missed what the generator writes or removes only in a used directory, and all files of one that cannot be tried.

**Fix.** Before such a run, it is tried as it will run: in place, with the user's variables. Every file that either try changes is copied to `.quarry/replaced`. If it cannot be tried, so is every file of the checkout that has changed since its last run.

**Cost.** One more try under `--redo`, or a walk of the checkout and copies of the recent edits.

**Tests.** `cmake/redo_keeps_what_the_generator_overwrites` and `cmake/redo_of_a_generator_that_cannot_be_tried`.
