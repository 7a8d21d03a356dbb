package wire

import "github.com/quarrylabs/quarry/internal/step"

// maxToldText keeps a fact of a thousand failures within bounds. A step's log has the rest.
const maxToldText = 64 << 10

// ToldFailure converts a failure for a FailuresTold. name is the step's in that build.
func ToldFailure(id step.ID, name string, f *step.Failure) *Failure {
	told := FromFailure(f)
	told.Id, told.Step, told.Chain = id[:], []byte(step.Shorten(name, step.MaxLabelBytes)), nil
	told.Message = []byte(step.Shorten(f.Message, maxToldText))
	return told
}
