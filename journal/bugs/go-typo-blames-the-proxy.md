# A mistyped import is blamed on `GOPROXY=off`

**Found by** a tester of the clients. It is open.

**How it shows.** The failure names another module.

**Cause, as read.** After a missing import `go` loads the whole graph, whose `go.mod` files were not fetched.

**A fix to try.** As for [a workspace](go-workspace-lacks-a-version.md).

**Test.** `go-typo-in-an-import-blames-goproxy.sh`, in `test/known`, is marked.
