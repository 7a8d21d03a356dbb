package offline

// This file makes the commands that Meson has pickled repeat. A set has no order, so sorting one changes no meaning,
// and a pickle of another form stays as it is: its generator may then fail as nondeterministic.

import (
	"bytes"
	"os"
	"slices"

	"github.com/quarrylabs/quarry/internal/lazy"
)

var pickledCommand = lazy.Regexp(`/meson-private/meson_exe_[^/]+\.dat$`)

// sortPickledNames orders the set of variables' names in a command that Meson has pickled, which Python writes
// in a random order. Each member is a reference to an earlier string: BINGET and a byte, or LONG_BINGET and four.
func sortPickledNames(file string) error {
	data, err := os.ReadFile(file)
	if err != nil {
		return err
	}
	const opening, addItems = "varnames\x94\x8f\x94(", 0x90
	_, set, _ := bytes.Cut(data, []byte(opening))
	var members [][]byte
	for rest := set; len(rest) > 0; {
		size := map[byte]int{'h': 2, 'j': 5}[rest[0]]
		if rest[0] == addItems {
			slices.SortFunc(members, bytes.Compare)
			copy(set, bytes.Join(members, nil))
			return os.WriteFile(file, data, 0o644)
		} else if size == 0 || size > len(rest) {
			break
		}
		members, rest = append(members, rest[:size]), rest[size:]
	}
	return nil
}
