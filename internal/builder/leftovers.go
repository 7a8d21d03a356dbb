package builder

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// Earlier releases gave a runner's directory a name that an operator may use too.
var formerRunnerName = regexp.MustCompile(`^scratch-[0-9]+$`)

// Earlier releases noted there what they had found rotten. It concerns no result that is a hit today.
const formerRotFile = "quarry-rot-1.json"

// isLeftover says whether an entry of the builder's directory was a runner's.
func isLeftover(dir string, entry fs.DirEntry) bool {
	has := func(pattern string) bool {
		found, _ := fs.Glob(os.DirFS(filepath.Join(dir, entry.Name())), pattern) // it fails only for a bad pattern
		return len(found) > 0
	}
	return strings.HasPrefix(entry.Name(), runnerPrefix) || entry.Name() == formerRotFile ||
		entry.IsDir() && formerRunnerName.MatchString(entry.Name()) && has("blobs") && (has("alarm/alarm") || has("b*/u") && has("b*/w"))
}
