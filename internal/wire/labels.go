package wire

import (
	"fmt"
	"strings"
	"unicode/utf8"
)

const (
	maxLabels     = 32
	maxLabelBytes = 1024
)

// PartOf begins the label of each build of a command that submits several. The first has no more, and the others have
// the first one's id.
const PartOf = "quarry.part-of="

// CheckLabels says why a build cannot have these labels, or returns nil.
func CheckLabels(labels []string) error {
	if len(labels) > maxLabels {
		return fmt.Errorf("a build may have %d labels at most", maxLabels)
	}
	keys := map[string]bool{}
	for _, label := range labels {
		key, _, found := strings.Cut(label, "=")
		switch {
		case !found || key == "" || !utf8.ValidString(label) || len(label) > maxLabelBytes:
			return fmt.Errorf("the label %.80q is not KEY=VALUE, in at most %d bytes of UTF-8", label, maxLabelBytes)
		case keys[key]:
			return fmt.Errorf("two labels have the key %q", key)
		}
		keys[key] = true
	}
	return nil
}
