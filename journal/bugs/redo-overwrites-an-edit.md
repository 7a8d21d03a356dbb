# A generator that ran under `--redo` overwrote an edit

**Found by** an audit. Quarry advises `--redo`, and that runs the generator where ninja would not. A file among the sources that the generator writes lost the user's edit.

**Cause.** Only files that the try in an emptied directory had shown to be stale were copied. That missed what the generator writes or removes only in a used directory, and all files of one that cannot be tried.

**Fix.** That run is observed. The tracer holds each call that would change a file until the file has been copied to `.quarry/replaced`. If the copy fails, so does the run. Copies of files that end as they began are removed again. A run that repeats an unfinished one is watched too.

Where the kernel refuses to observe, or the generator runs a program such as `sudo`, `--redo` only makes it due for ninja, and fails with `stale`. A generator that cannot be tried may have a server write for it, which no tracer sees. So the checkout's recent files are copied beforehand.

**What failed.** Two fixes predicted the writes, by a try in place or a walk of the checkout. Testers showed what each left out: git's hooks, a fetched clone's stash, all that a generator with a download writes outside the checkout, and an edited `build.ninja`. The watch at first passed over symbolic links.

**Cost.** That run is slower and has no io_uring. Each keeps a copy of the manifest. Without observation, `--redo` takes a second build.

**Tests.** In `cmake/`: `redo_keeps_what_the_generator_overwrites`, `redo_of_a_generator_that_cannot_be_tried`, `redo_of_such_a_generator_writes_outside`, `redo_goes_on_after_a_failure` and `redo_that_cannot_be_watched`.
