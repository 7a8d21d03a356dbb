package offline

// This file asks the builder what a command has looked at.

import (
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/quarrylabs/quarry/internal/filetree"
	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
	"github.com/quarrylabs/quarry/internal/step"
)

// looks are what this step has done so far. Their paths pass through no link.
type looks struct {
	// unknown says that the builder cannot tell, so the step may have looked at anything.
	unknown bool

	statted, opened map[Path]bool
	programs        map[string]bool // by their last names
	newlyOpened     []Path          // by the last update

	// byCTest has those of statted that came before CTest started a test.
	byCTest map[Path]bool

	own []Path // the programs that are not the system's
	// probed has what was first asked about while one of those ran for a check of CMake's or Meson's, such as try_run.
	probed []Path

	count int // of the accesses that are in the maps
}

// update must follow each run at once, while the links that the command has made are still there.
func (l *looks) update() {
	if l.statted == nil {
		l.statted, l.opened, l.programs = map[Path]bool{}, map[Path]bool{}, map[string]bool{}
	}
	accesses, known := tracer.Recall()
	if l.unknown = l.unknown || !known; l.unknown {
		return
	}
	ownRuns := false
	l.newlyOpened = nil
	for _, access := range accesses[l.count:] {
		if l.byCTest == nil && endsListing(access) {
			l.byCTest = maps.Clone(l.statted)
		}
		switch {
		case access.Kind == tracer.Remove:
			ownRuns = false
		case access.Kind == tracer.Execute:
			l.programs[filepath.Base(access.Path)], l.opened[resolve(access)] = true, true
			if ownRuns = step.Within(access.Path, step.DefaultDir) || step.Within(access.Path, temp); ownRuns {
				l.own = append(l.own, resolve(access))
			}
		case access.Kind == tracer.Look && access.Glance == tracer.AtStatus:
			path := resolve(access)
			if l.statted[path] = true; ownRuns && toolsOwn().MatchString(string(l.own[len(l.own)-1])) {
				l.probed = append(l.probed, path)
			}
		case access.Kind == tracer.Look && access.Glance == tracer.NoGlance:
			if path := resolve(access); !l.opened[path] {
				l.opened[path], l.newlyOpened = true, append(l.newlyOpened, path)
			}
		}
	}
	l.count = len(accesses)
}

// costData is the file that CTest reads after the scripts of all tests, and before it starts any.
const costData = "/Testing/Temporary/CTestCostData.txt"

func endsListing(access tracer.Access) bool { return strings.HasSuffix(access.Path, costData) }

// isListings reports whether CTest has asked about a script or a program, to learn which tests there are.
func (l *looks) isListings(path Path) bool {
	if !l.byCTest[path] {
		return false
	}
	info, err := peek(path)
	return filepath.Ext(string(path)) == ".cmake" || err == nil && info.Mode().IsRegular() && info.Mode()&0o100 != 0
}

// maySeeTime reports whether the step may have learnt the time of a path.
func (l *looks) maySeeTime(path Path) bool { return l.unknown || l.statted[path] }

func (l *looks) ranMake() bool {
	return l.programs["make"] || l.programs["gmake"] || l.programs["bmake"]
}

// passed returns the directories that were opened, or that lead to a path which was looked at.
func (l *looks) passed() map[Path]bool {
	dirs := maps.Clone(l.opened)
	for _, paths := range []map[Path]bool{l.statted, l.opened} {
		for path := range paths {
			for dir := filepath.Dir(string(path)); dir != "/"; dir = filepath.Dir(dir) {
				dirs[Path(dir)] = true
			}
		}
	}
	return dirs
}

// resolve follows only links that the command has followed, so the step comes to depend on nothing new. The path that
// it returns need not exist.
func resolve(access tracer.Access) Path {
	dir, name := access.Path, ""
	if !access.Follow {
		dir, name = filepath.Split(access.Path)
	}
	info, err := peek(Path(access.Path))
	if errors.Is(err, syscall.ELOOP) || err == nil && access.Follow && info.Mode().Type() == fs.ModeSymlink {
		for place := range filetree.Way(dir) {
			dir = place
		}
	}
	return Path(filepath.Join(dir, name))
}
