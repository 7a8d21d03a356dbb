package predict

import (
	"os"
	"path"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
)

const (
	trialPrefix = "quarry-trial"
	// abandonedAfter is far longer than a trial takes. One that does lose its directory keeps a tool off the cluster.
	abandonedAfter = 10 * time.Minute
)

var (
	trialName = lazy.Regexp("^" + trialPrefix + `\d+$`)
	swept     sync.Once
)

// sweepTrials removes the directories that this user's killed builds have left.
func sweepTrials(parent string) {
	names, _ := disk.ReadNames(parent) // a later build tries again
	for _, name := range names {
		if !trialName().MatchString(name) {
			continue
		}
		at := path.Join(parent, name)
		stat := disk.StatOf(at)
		if stat.IsDir() && int(stat.User) == os.Geteuid() && time.Since(time.Unix(0, stat.Modified)) > abandonedAfter {
			_ = os.RemoveAll(at) // likewise
		}
	}
}
