package wire

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/quarrylabs/quarry/internal/step"
)

const (
	maxLabels     = 32
	maxLabelBytes = 1024
)

// PartOf begins the label of each build of a command that submits several. The first has no more, and the others have
// the first one's id.
const PartOf = "quarry.part-of="

// EndOf takes the place of PartOf on an empty build, by which that command tells how it has ended.
const EndOf = "quarry.end-of="

// IsOwnLabel reports whether Quarry has given a label, and not the user.
func IsOwnLabel(label string) bool {
	return strings.HasPrefix(label, PartOf) || strings.HasPrefix(label, EndOf)
}

// EndLabel returns the label of that build. failure is nil for success.
func EndLabel(first string, failure *step.Failure) string {
	if failure == nil {
		return EndOf + first
	}
	label := fmt.Sprintf("%s%s %s %s", EndOf, first, failure.Name, failure.Step)
	return step.Shorten(strings.ToValidUTF8(label, "?"), maxLabelBytes)
}

// A PartRole is what a build's labels say of the command that submitted it with others.
type PartRole struct {
	IsPart, IsEnd bool
	First         string   // "" for the first itself
	Failure       *Failure // that an end tells of
}

// PartRoleOf reads a build's labels.
func PartRoleOf(labels []string) PartRole {
	for _, label := range labels {
		if first, found := strings.CutPrefix(label, PartOf); found {
			return PartRole{IsPart: true, First: first}
		} else if rest, found := strings.CutPrefix(label, EndOf); found {
			words := strings.SplitN(rest, " ", 3)
			role := PartRole{IsPart: true, IsEnd: true, First: words[0]}
			if len(words) == 3 {
				const message = "the output of that 'quarry ninja' says more"
				role.Failure = &Failure{Name: words[1], Step: []byte(words[2]), Message: []byte(message)}
			}
			return role
		}
	}
	return PartRole{}
}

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
