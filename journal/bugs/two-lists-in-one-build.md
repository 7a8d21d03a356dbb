# One build tries the URLs of only one fetch of a file

**What happens.** Two steps of one build fetch the same `integrity`, one from a dead URL. If the evaluator comes to that one first, it fails, and the other is never run, even with `--keep-going`. The failure names the step whose URLs were tried. Nothing wrong is recorded.

**Why.** A build makes one want for each identity, and remembers a failure by the identity. So do the cell and the ledger's told failures.

**A fix to try.** Remember a fetch's failure by its command in `evaluator/graph/failure.go` and `cell/wants.go`, and start the graph again when a step with other URLs waits for that identity. No fix has been tried.
