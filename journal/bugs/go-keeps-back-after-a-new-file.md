# `go test -coverprofile` shares nothing

Open. Found by a tester of [the fix for deleted sources](go-shares-an-edit.md), which caused it.

**How it shows.** Go makes the profile in the module before it compiles. The command then says that it shares nothing. Only hits are lost.

**Cause.** Before the first look, a directory's time is the only sign of a source that has gone, and a new file gives the same sign.

**Rejected.** Letting a new file explain the time: it would hide a deletion beside it, and that gives a wrong program. A listing at the start would still miss a source that comes and goes.

**Test.** `TestANewCoverageProfileIsNoEdit` is expected to fail.
