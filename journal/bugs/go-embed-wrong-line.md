# An error in `//go:embed` names the wrong line

**Found by** a tester of the clients. It is open.

**How it shows.** It has line 3 where `go` has 33.

**Cause, as read.** The package is loaded from an outline, in which those lines have moved.

**A fix to try.** Leave a package that cannot be loaded to `go`, on its real sources.

**Test.** `go-embed-error-names-the-wrong-line.sh`, in `test/known`, is marked.
