# `quarry gocacheprog` fails Go if the home directory cannot be written

**Found by** a tester of the gateway. It is open.

**How it shows.** In a container with a bare user id, Go fails though `GOCACHE` is good.

**Cause, as read.** The folder for copies goes to `GOCACHE` only if `HOME` is unset.

**A fix to try.** Use that whenever the folder cannot be opened, and else share nothing.

**Test.** `go_fails_without_a_writable_home.sh`, in `test/known`, is marked.
