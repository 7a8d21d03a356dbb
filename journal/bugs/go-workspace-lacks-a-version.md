# A Go workspace of two tidy modules does not build

**Found by** a tester of the clients. It is open.

**How it shows.** Go selects a version that only a member's `go.sum` has.

**Cause, as read.** Only the lines of `go.sum` that a `go.mod` names are fetched.

**A fix to try.** Fetch what `go` asks for.

**Test.** `go-workspace-lacks-the-version-that-go-selects.sh`, in `test/known`, is marked.
