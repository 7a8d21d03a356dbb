package step

import (
	"encoding/binary"

	"github.com/quarrylabs/quarry/internal/content"
)

const actionDomain = "quarry action 1\n"

// An Action is what a command of the Remote Execution API has beyond a step's. No recipe can hold one.
type Action struct {
	Key        content.Digest // stands for the whole command, and for its inputs
	Dir        string         // where it starts, below the inputs' root; clean and relative
	Paths      []string       // of what it may leave behind, relative to Dir; they may be nested
	Unrecorded bool           // even a success makes no entry
	// Asker stands for the operation that wants the run, and is no part of Key. It comes back as a Failure's Step.
	Asker string
	// Enclosed has the bytes of some inputs, which a builder then need not fetch. It is no part of Key either.
	Enclosed []string
}

// Unrecorded is how the success of such an action travels. No build fails by it.
const Unrecorded FailureName = "unrecorded"

// An action's entry has the one output ActionOutputs, and its Reports hold the streams that are not empty.
// The Reports of a failure hold all of those, and ActionExit. These names are part of the stored format.
const (
	// ActionOutputs is a directory with a member for each of Action.Paths that was there, named by url.PathEscape.
	ActionOutputs = "outputs"
	// TreeSuffix, after the name of a directory in ActionOutputs, names a file with its Tree message.
	// After that of a link, it names one to LinkedFile or LinkedDirectory, if the target was one in the sandbox's
	// working directory. Builders of 0.8 leave that out, and its gateways pass over it.
	TreeSuffix      = " tree"
	LinkedFile      = "file"
	LinkedDirectory = "directory"
	ActionStdout    = "stdout"
	ActionStderr    = "stderr"
	// ActionExit is a link, whose target is the exit code.
	ActionExit = "exit"
)

// IdentifyAction returns the identity of an action on a platform whose builders have an image.
// The platform counts, because a look-up tries each, and one may still have the image that another has left behind.
func IdentifyAction(key content.Digest, platform string, image content.Digest, ownRoot bool) ID {
	if ownRoot {
		image = WithoutSystem(image)
	}
	var scratch [128]byte
	text := append(scratch[:0], actionDomain...)
	text = append(append(text, key[:]...), image[:]...)
	return content.Sum(append(text, platform...))
}

// ActionID returns the identity that the task of an action with that key must have.
func (t *Task) ActionID(key content.Digest) ID {
	platform, _ := t.Command.Placement()
	return InGeneration(IdentifyAction(key, platform, t.Image, OwnImage(t.Inputs) != nil), t.Generation)
}

// Action returns that field of e without decoding the rest.
func (e EncodedCommand) Action() *Action { return e.traits().Action }

func (a *Action) append(out []byte) []byte {
	out = appendFlag(appendText(appendText(out, string(a.Key[:])), a.Dir), a.Unrecorded)
	out = appendText(out, a.Asker)
	for _, texts := range [...][]string{a.Paths, a.Enclosed} {
		out = binary.AppendUvarint(out, uint64(len(texts)))
		for _, text := range texts {
			out = appendText(out, text)
		}
	}
	return out
}

func (r *reader) action() *Action {
	if r.rest == "" {
		return nil
	}
	a := new(Action)
	copy(a.Key[:], r.text())
	a.Dir, a.Unrecorded, a.Asker = r.text(), r.number() == 1, r.text()
	for range r.count() {
		a.Paths = append(a.Paths, r.text())
	}
	for range r.count() {
		a.Enclosed = append(a.Enclosed, r.text())
	}
	return a
}
