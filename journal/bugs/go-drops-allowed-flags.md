# `CGO_CFLAGS_ALLOW` is dropped

**Found by** a tester of the clients. It is open.

**How it shows.** Adding it to the recipe does not help.

**Cause, as read.** Only a fixed list of variables is recorded and handed on.

**A fix to try.** Record those too, and hand on the generator's `env`.

**Test.** `go-drops-cgo-flags-allow.sh`, in `test/known`, is marked.
