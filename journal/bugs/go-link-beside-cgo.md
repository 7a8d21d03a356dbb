# A linked file in a package with cgo fails the tests

**Found by** a tester of the clients. It is open.

**How it shows.** The step of `vet` ends with `input_conflict`.

**Cause, as read.** It gets the file once resolved, and once as a link.

**A fix to try.** Drop the inputs that the whole project covers.

**Test.** `go-tests-fail-for-a-linked-file-beside-cgo.sh`, in `test/known`, is marked.
