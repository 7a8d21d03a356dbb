# `go test -coverprofile` shared nothing

**How it showed.** Go makes the profile in the module before it compiles. The command then said that it shared nothing. Only hits were lost.

**Found by.** A tester of [the fix for deleted sources](go-shares-an-edit.md), which caused it.

**Cause.** Before the first look, a directory's time is the only sign of a source that has gone, and a new file gives the same sign.

**Fix.** Go asks the cache for a result before it starts a compiler for it, and no compiler reads a file that has already gone. So a directory may have changed before the first such question among the results to be shared.
It must be known to have kept its place: it is a module's top and has the same inode, or the directory above has not changed. With `-a` Go asks nothing, and a new file still keeps results back.

**What failed.** Going by the question's time alone. In a small module it comes 10 to 18 ms after the profile, and files' times may lag by 10 ms. So a question now waits that long after a change of the working directory.

**Rejected.** Letting a new file explain the time: it would hide a deletion beside it, and that gives a wrong program. A listing at the start would still miss a source that comes and goes.

**Cost.** A `stat` for each question.

**Tests.** `TestGoSharesWhatItCompiledBesideANewCoverageProfile` and `TestANewCoverageProfileIsNoEdit`.
