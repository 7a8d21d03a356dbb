package enrol

import (
	"os"
	"path/filepath"
	"slices"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
)

// earlierKeys has a file of its own, since 0.8 refuses a client's file with a field that it does not know.
type earlierKeys struct {
	Version int             `json:"version"`
	Marks   []trust.KeyMark `json:"marks"`
}

func earlierKeysFile(clientFile string) string {
	if resolved, err := filepath.EvalSymlinks(clientFile); err == nil {
		clientFile = resolved
	}
	return clientFile + ".key-hashes"
}

// EarlierKeys returns the marks of the keys that a client's file has had. Those may still be valid.
func EarlierKeys(clientFile string) []trust.KeyMark {
	earlier, err := cluster.ReadFile[earlierKeys](earlierKeysFile(clientFile))
	if err != nil {
		return nil
	}
	return earlier.Marks
}

// RememberKeys adds to EarlierKeys those of a credential that is about to be replaced.
func RememberKeys(clientFile string, outgoing trust.Credential) error {
	marks := append(EarlierKeys(clientFile), outgoing.KeyMarks()...)
	slices.Sort(marks)
	path := earlierKeysFile(clientFile)
	if err := cluster.WriteFile(path, earlierKeys{cluster.Version, slices.Compact(marks)}); err != nil {
		return err
	}
	return os.Chmod(path, 0o644) // it has no secret, and root may have written it for another user
}
