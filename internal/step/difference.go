package step

import (
	"fmt"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
)

// RerunDiffers begins the message of a Nondeterministic failure.
const RerunDiffers = "a rerun gave another result"

// DescribeDifference names the first few outputs in which a rerun differs from the entry.
func (e *Entry) DescribeDifference(outputs []content.Entry) string {
	const shown = 5
	var differences []string
	for _, recorded := range e.Outputs {
		if got := content.Find(outputs, recorded.Name); got != nil && *got != recorded.Node && len(differences) < shown {
			differences = append(differences, fmt.Sprintf("output %q is %s, and the trace has %s", recorded.Name, got.Digest, recorded.Digest))
		}
	}
	return RerunDiffers + ": " + strings.Join(differences, "; ") +
		`. If its outputs are meant to vary, give the step "reproducible": false`
}
