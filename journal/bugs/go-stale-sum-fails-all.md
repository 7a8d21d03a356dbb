# An old line of `go.work.sum` fails every output

**Found by** a tester of the clients. It is open.

**How it shows.** The proxy has withdrawn a module that nothing needs any more.

**Cause, as read.** Every line of that file is fetched, and one failed fetch fails all.

**A fix to try.** Let a failed fetch stop only what needs it.

**Test.** `go-stale-line-of-go-work-sum-fails-every-output.sh`, in `test/known`, is marked.
