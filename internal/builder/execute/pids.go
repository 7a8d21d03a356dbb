package execute

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
)

// errNoPIDs spoils even a run that succeeded, since a script may pass over a command that it could not start.
var errNoPIDs = errors.New("the builder reached its cgroup's limit on processes, pids.max")

// forkRefusals are the files in which the kernel counts the forks that the builder's cgroups have refused.
type forkRefusals []*os.File

var ownForkRefusals = sync.OnceValue(func() forkRefusals {
	memberships, _ := os.ReadFile("/proc/self/cgroup") // without cgroups there is no such limit
	return openForkRefusals("/sys/fs/cgroup", string(memberships))
})

// openForkRefusals takes the lines of /proc/PID/cgroup, of either version.
func openForkRefusals(root, memberships string) (files forkRefusals) {
	for line := range strings.Lines(memberships) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) < 3 || fields[1] != "" && fields[1] != "pids" {
			continue
		}
		mount := filepath.Join(root, fields[1])
		for dir := filepath.Join(mount, fields[2]); strings.HasPrefix(dir, mount); dir = filepath.Dir(dir) {
			// Where there are both, the second also counts the limits of other services below dir.
			for _, name := range []string{"pids.events.local", "pids.events"} {
				if file, err := os.Open(filepath.Join(dir, name)); err == nil {
					files = append(files, file)
					break
				}
			}
		}
	}
	return files
}

func (files forkRefusals) count() (total int64) {
	for _, file := range files {
		var text [64]byte
		var refused int64
		length, _ := file.ReadAt(text[:], 0)
		_, _ = fmt.Sscanf(string(text[:length]), "max %d", &refused) // a file that cannot be read counts nothing
		total += refused
	}
	return total
}

// couldNotFork knows how common programs tell of that. The kernel keeps no count for the limits of the machine and the user.
func couldNotFork(output *log) bool {
	return slices.ContainsFunc([]string{"cannot fork", "can't fork", "fork: resource temporarily unavailable", "posix_spawn: resource temporarily unavailable"}, output.mentions)
}
