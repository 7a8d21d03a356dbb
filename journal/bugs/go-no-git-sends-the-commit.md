# For Go, `init --no-git` still sends the commit's hash

**Found by** a tester of the clients. It is open.

**How it shows.** Every user can read it.

**Cause, as read.** The recipe lacks the mark that hides it.

**A fix to try.** Add the mark.

**Test.** `go-no-git-still-sends-the-commit.sh`, in `test/known`, is marked.
