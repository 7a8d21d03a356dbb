package ninja

// A view keeps what its command writes under the files' own names, while other commands run on the disk. So that no
// pattern of theirs finds those, they lie in the user's home if the build directory's file system reaches there.
// In a temporary directory, a cleaner could remove one in the middle of a try.

import (
	"crypto/rand"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/state"
	"github.com/quarrylabs/quarry/internal/step"
)

// A viewDir holds the views of one command.
type viewDir struct {
	path        string // once there is one
	inside      bool   // the build directory
	stopSweeper func()
}

// viewPlace returns the directory that may hold a viewDir, or "" if the user has no home of their own.
func viewPlace() string {
	home, err := filepath.EvalSymlinks(os.Getenv("HOME"))
	if err != nil || !path.IsAbs(home) || int(disk.StatOf(home).User) != os.Geteuid() {
		return ""
	}
	return path.Join(home, state.Dir)
}

func (p *Project) viewPrefix(pid string) string {
	return fmt.Sprintf("quarry-views-%x-%s-", signText(p.runner.Dir), pid)
}

// viewDirsOf returns those that a process has made outside this build directory.
func (p *Project) viewDirsOf(pid string) (dirs []string) {
	place := viewPlace()
	names, _ := disk.ReadNames(place) // there need be none
	for _, name := range names {
		if strings.HasPrefix(name, p.viewPrefix(pid)) {
			dirs = append(dirs, path.Join(place, name))
		}
	}
	return dirs
}

// newScratch returns the Scratch for a view.
func (p *Project) newScratch() string {
	if p.views.path == "" {
		p.openViewDir()
	}
	return p.views.path + "/" + path.Base(p.temporaryName())
}

// openViewDir moves a directory out, which shows that a try's files can be moved in.
func (p *Project) openViewDir() {
	dir := p.temporaryName()
	_ = os.Mkdir(dir, 0o700) // its use will fail
	p.views = viewDir{path: dir, inside: true}
	project := append([]string{p.runner.Dir, p.layout.Checkout}, p.layout.Mounts...)
	place := viewPlace()
	if place != "" && !slices.ContainsFunc(project, func(top string) bool { return step.Within(place, top) }) {
		_ = os.Mkdir(place, 0o700) // as a rule it is there
		outside := path.Join(place, p.viewPrefix(strconv.Itoa(os.Getpid()))+rand.Text())
		if unix.Renameat2(unix.AT_FDCWD, dir, unix.AT_FDCWD, outside, unix.RENAME_NOREPLACE) == nil {
			p.views = viewDir{path: outside}
		}
	}
	p.views.stopSweeper = sweepAfterAKill(p.views.path)
}

// closeViewDir follows the last sweep.
func (p *Project) closeViewDir() {
	if p.views.path != "" {
		p.views.stopSweeper()
	}
}

// wouldMeetViews keeps actions and other edges from going at once if views are inside the build directory. What another
// edge makes of their files is compared with its own try, and what an action makes is not.
func (b *build) wouldMeetViews(t *task) bool {
	if b.goingByKind[!t.facts.Action] == 0 {
		return false
	}
	if b.views.path == "" {
		b.openViewDir()
	}
	return b.views.inside
}
