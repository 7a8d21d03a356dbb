package ninja

// A view keeps what its command writes under the files' own names, while other commands run on the disk. So that no
// pattern of theirs finds those, they lie outside the project if the build directory's file system reaches there.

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

// viewPlaces returns the directories that may hold a viewDir.
func viewPlaces() (places []string) {
	for _, place := range []string{os.TempDir(), "/var/tmp", path.Join(os.Getenv("HOME"), state.Dir)} {
		if place, err := filepath.EvalSymlinks(place); err == nil && path.IsAbs(place) {
			places = append(places, place)
		}
	}
	return places
}

func (p *Project) viewPrefix(pid string) string {
	return fmt.Sprintf("quarry-views-%x-%s-", signText(p.runner.Dir), pid)
}

// viewDirsOf returns those that a process has made outside this build directory.
func (p *Project) viewDirsOf(pid string) (dirs []string) {
	for _, place := range viewPlaces() {
		names, _ := disk.ReadNames(place) // the sweeper needs no list
		for _, name := range names {
			dir := path.Join(place, name)
			if strings.HasPrefix(name, p.viewPrefix(pid)) && int(disk.StatOf(dir).User) == os.Geteuid() {
				dirs = append(dirs, dir)
			}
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
	for _, place := range viewPlaces() {
		outside := path.Join(place, p.viewPrefix(strconv.Itoa(os.Getpid()))+rand.Text())
		if !slices.ContainsFunc(project, func(top string) bool { return step.Within(place, top) }) &&
			unix.Renameat2(unix.AT_FDCWD, dir, unix.AT_FDCWD, outside, unix.RENAME_NOREPLACE) == nil {
			p.views = viewDir{path: outside}
			break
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
