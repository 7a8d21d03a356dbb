package retain

import (
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// This file says what the ledger's records of steps refer to. Builds and pins keep whatever it lists.

// AppendAll appends all that an entry refers to.
func AppendAll(nodes []content.Node, entry *step.Entry) []content.Node {
	for _, output := range entry.Outputs {
		nodes = append(nodes, output.Node)
	}
	nodes = AppendAttempts(nodes, entry.FailedAttempts)
	return appendSome(
		nodes, content.File(entry.Log, false), content.File(entry.Observed, false), content.Tree(entry.Reports),
	)
}

// appendUnvouched appends what the receipts of an entry's run may not cover.
func appendUnvouched(nodes []content.Node, entry *step.Entry) []content.Node {
	for _, output := range entry.Outputs {
		if isTree(output.Kind) {
			nodes = append(nodes, output.Node)
		}
	}
	return AppendAttempts(nodes, entry.FailedAttempts)
}

// AppendAttempts appends the logs of failed attempts.
func AppendAttempts(nodes []content.Node, attempts []step.FailedAttempt) []content.Node {
	for _, attempt := range attempts {
		nodes = appendSome(nodes, content.File(attempt.Log, false))
	}
	return nodes
}

// AppendFailure appends all that a failure refers to.
func AppendFailure(nodes []content.Node, failure *step.Failure) []content.Node {
	nodes = AppendAttempts(nodes, failure.FailedAttempts)
	return appendSome(nodes, content.File(failure.Log, false), content.Tree(failure.Reports))
}

// appendSome leaves out the nodes that are zero or empty.
func appendSome(nodes []content.Node, more ...content.Node) []content.Node {
	for _, node := range more {
		if node.Size > 0 {
			nodes = append(nodes, node)
		}
	}
	return nodes
}
