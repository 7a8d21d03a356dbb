package offline

// This file fails a step that uses a link out of the project. On the user's disk that may lead to files which no step
// has, and a glob would pass over them in silence. To follow or read a link moves its time of access.

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/git/answers"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

// editorsDatabase is a file of the user's own build directory, to which projects keep a link for editors.
const editorsDatabase = "compile_commands.json"

// ProjectDir is where the generator of "quarry init" has the sources.
const ProjectDir = step.DefaultDir + "/project"

// strayLinks are links among the sources that lead out of their project: to nothing, or to a directory of the step's
// that has nothing to do with the user's.
type strayLinks []Path

func isStray(link Path) bool {
	name := string(link)
	inTree, isInput := strings.CutPrefix(name, step.DefaultDir+"/")
	target, err := os.Readlink(name)
	if err != nil || !isInput || filepath.Base(target) == editorsDatabase || filepath.Dir(target) == answers.TrapDir {
		return false
	}
	isRelative := !filepath.IsAbs(target)
	if isRelative {
		target = filepath.Join(filepath.Dir(name), target)
	}
	project := step.DefaultDir
	if top, _, isBelow := strings.Cut(inTree, "/"); isBelow {
		project += "/" + top
	}
	isStepsOwn := isRelative && (!step.Within(target, step.DefaultDir) ||
		project == ProjectDir && target == step.DefaultDir)
	return !step.Within(target, project) && (isStepsOwn || syscall.Access(name, syscall.F_OK) != nil)
}

func (s survey) strayLinks(past history) (links strayLinks) {
	for path, seen := range s {
		if seen.kind == fs.ModeSymlink && past[path].Path == "" && isAsStaged(seen.info) && isStray(path) {
			links = append(links, path)
		}
	}
	slices.Sort(links)
	return links
}

func (l strayLinks) watch() (err error) {
	for _, link := range l {
		err = errors.Join(err, watch(link))
	}
	return err
}

// watch makes a link anew, since the times of an input never move, and tries whether the new one's do.
func watch(link Path) error {
	name := string(link)
	dir := lookAt(filepath.Dir(name))
	target, err := os.Readlink(name)
	if err != nil {
		return err
	}
	err = errors.Join(os.Remove(name), os.Symlink(target, name),
		os.Chtimes(filepath.Dir(name), time.Time{}, dir.ModTime()), setTime(link, stagedTime))
	if err != nil {
		return err
	} else if _, err := os.Readlink(name); err != nil || !wasUsed(link) {
		return strayError(link)
	}
	return setTime(link, stagedTime)
}

func setTime(path Path, time int64) error {
	times := []unix.Timespec{unix.NsecToTimespec(time), unix.NsecToTimespec(time)}
	if err := unix.UtimesNanoAt(unix.AT_FDCWD, string(path), times, unix.AT_SYMLINK_NOFOLLOW); err != nil {
		return fmt.Errorf("set the time of %s: %w", path, err)
	}
	return nil
}

func wasUsed(link Path) bool {
	info, _ := peek(link) // it may have been removed
	return info != nil && info.Sys().(*syscall.Stat_t).Atim.Nano() != stagedTime
}

// used follows watch, and returns "" if none was.
func (l strayLinks) used() Path {
	for _, link := range l {
		if wasUsed(link) && isStray(link) {
			return link
		}
	}
	return ""
}

// around fails if run uses a link. That goes before run's own error, which it may have caused.
func (l strayLinks) around(run func() error) error {
	if err := l.watch(); err != nil {
		return err
	}
	err := run()
	if used := l.used(); used != "" {
		return strayError(used)
	}
	return err
}

var errUnaskedGit = errors.New(`the project looks for .git, and this recipe from an earlier "quarry init" ` +
	"gives it none, so it might build something else than in your checkout. " + recipe.GitRemedy)

func strayError(link Path) error {
	target, _ := os.Readlink(string(link)) // the link's name says enough
	if target == answers.Unasked {
		return errUnaskedGit
	}
	return fmt.Errorf("the link %s leads out of the project, to %s, which no step has; "+
		"add that to the generator's inputs, or remove the link", link, target)
}
