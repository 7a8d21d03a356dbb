package observe

// A script that asks where it is may test the answer for any one name, and no run at another path would show that.

import (
	"bytes"
	"slices"

	"github.com/quarrylabs/quarry/internal/step"
)

// An Asking is how much of the working directory's path a text may ask for.
type Asking uint8

const (
	asksLastName Asking = iota + 1
	asksPath
)

// questions are the words with which shells, make and common languages ask, in lower case.
var questions = []string{"pwd", "cwd", "curdir", "realpath", "abspath", "readlink"}

func askingOf(text []byte) (asking Asking) {
	lower := bytes.ToLower(text)
	rest := bytes.ReplaceAll(lower, []byte(`basename "$pwd"`), nil)
	if slices.ContainsFunc(questions, func(word string) bool { return bytes.Contains(rest, []byte(word)) }) {
		return asksPath
	} else if len(rest) < len(lower) {
		return asksLastName
	}
	return 0
}

// HeedAsking is for a command that may obey any text that it saw. It follows HeedTexts.
func (r *Record) HeedAsking(command *step.Command, findings []Finding) {
	w, asking := command.Workspace, askingOf([]byte(textOf(command)))
	for _, found := range findings {
		asking = max(asking, found.Asking)
	}
	for _, mount := range w.Mounts {
		if asking == asksLastName && step.Within(w.Dir, mount.Path) && !r.KeepsLastName(mount) {
			r.LastNames = append(r.LastNames, placeName(mount))
			slices.Sort(r.LastNames)
		}
	}
	r.Heed(w, Finding{Holds: asking == asksPath})
}
