package wire

import "github.com/quarrylabs/quarry/internal/step"

// MaxResultBytes bounds the list of a step's or a build's outputs, so that it fits in a fact.
const MaxResultBytes = 100 << 20

// ResultTooLarge is the failure past MaxResultBytes.
func ResultTooLarge() *step.Failure {
	return step.Fail(step.LimitExceeded, "the list of outputs takes more than %d MiB", MaxResultBytes>>20)
}
