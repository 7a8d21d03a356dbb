package standin

// This file fails a command that has asked what no answer covers. Scripts pass over git's failures as a rule, so
// the stand-in's exit code would not do.

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/git/answers"
	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/step"
)

const (
	standIn     = step.DefaultDir + "/" + answers.StandIn
	refusedFile = answers.TrapDir + "/refused"
	beganFile   = answers.TrapDir + "/began"
	trapText    = "No step gets this file of .git.\n" // git stops at that, in a copy too
	remedy      = "Give the project an option that spares it the question, " +
		"or build it without a .git: see 'quarry init --no-git'."
)

// unread is the time of each trap. It is older than any file of a step, so that no edge is out of date for one.
var unread = time.Unix(1, 0)

func exists(name string) bool { return unix.Access(name, unix.F_OK) == nil }

// Looks returns the paths that the step has looked up so far, as far as those are known, and those that it has listed.
type Looks func() (sought, listed []string)

// Wrap runs a generator's command, with the stand-in first on its PATH if the project has a checkout.
func Wrap(command []string, looks Looks) error {
	if exists(standIn) {
		if err := os.Setenv("PATH", path.Dir(standIn)+":"+os.Getenv("PATH")); err != nil {
			return err
		}
	}
	process := exec.Command(command[0], command[1:]...)
	process.Stdin, process.Stdout, process.Stderr = os.Stdin, os.Stdout, os.Stderr
	return Guard(process.Run, looks)
}

// CheckWrapped returns an error if a generator has git's answers, and Wrap has not started it.
func CheckWrapped() error {
	if exists(standIn) && !exists(answers.TrapDir) {
		return fmt.Errorf(`the generator has a .git, so its "run" must begin with "./quarry", %q`, answers.WrapVerb)
	}
	return nil
}

// Paths returns those in a generator's working directory whose content changes with each commit.
func Paths() []string {
	if !exists(standIn) {
		return nil
	}
	return []string{answers.Root, ".git", answers.Project + "/.git"}
}

// Guard fails if the stand-in refuses a question during run, or if run wants a withheld file of a .git. That goes
// before run's own error, which it may have caused.
func Guard(run func() error, looks Looks) error {
	if !exists(standIn) || exists(answers.TrapDir) { // then an outer call judges
		return run()
	} else if err := setTraps(); err != nil {
		return err
	}
	err := run()
	sought, listed := looks()
	sought, listed = inDotGit(sought), inDotGit(listed)
	if refusal := cmp.Or(refusal(), missedFile(sought, listed), partialListing(listed)); refusal != nil {
		err = refusal
	}
	return errors.Join(err, os.RemoveAll(answers.TrapDir))
}

// Began returns when the outermost Guard did, by the clock that files get. It reports false if there is none.
func Began() (time.Time, bool) {
	var stat unix.Stat_t
	err := unix.Stat(beganFile, &stat)
	return time.Unix(stat.Ctim.Unix()), err == nil
}

func trapOf(name string) string { return answers.TrapDir + "/" + path.Base(name) }

// setTraps makes files whose times of access tell whether they were read.
func setTraps() error {
	if err := os.Mkdir(answers.TrapDir, 0o755); err != nil {
		return err
	}
	if err := os.WriteFile(beganFile, nil, 0o644); err != nil {
		return err
	}
	for _, name := range append([]string{answers.HookTrap}, answers.Withheld...) {
		trap, mode := trapOf(name), fs.FileMode(0o644)
		if name == answers.HookTrap {
			mode = 0o755
		}
		err := errors.Join(os.WriteFile(trap, []byte(trapText), mode), os.Chtimes(trap, unread, unread))
		if _, unreadable := os.ReadFile(trap); err != nil || unreadable != nil || !wasRead(trap) {
			return errors.Join(errors.New("this builder cannot tell whether a step reads .git/"+name), err, unreadable)
		} else if err := os.Chtimes(trap, unread, unread); err != nil {
			return err
		}
	}
	return nil
}

func wasRead(trap string) bool {
	var stat unix.Stat_t
	return unix.Stat(trap, &stat) == nil && stat.Atim.Sec != unread.Unix()
}

func refusal() error {
	if text, err := os.ReadFile(refusedFile); err == nil {
		return errors.New(strings.TrimSpace(string(text)) + "\n" + remedy)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	read := slices.DeleteFunc(slices.Clone(answers.Withheld), func(name string) bool { return !wasRead(trapOf(name)) })
	if isCopy := len(read) == len(answers.Withheld); len(read) > 0 && !isCopy {
		return fmt.Errorf("a command has read .git/%s, which no step gets. A library for git does that, and so does "+
			"a git that is not the first on PATH, such as /usr/bin/git.\n%s", read[0], remedy)
	} else if !isCopy && wasRead(trapOf(answers.HookTrap)) {
		return fmt.Errorf("a command has read a file in .git/hooks, of which steps get only the names.\n%s", remedy)
	}
	return nil
}

// referenceFile matches that of a tag or a branch. A name with a dot among the branches is more likely one
// that some tool seeks in every directory.
var referenceFile = lazy.Regexp(`^refs/(remotes(/.+)?|tags/.+|heads/[^.]+)$`)

// unimportant are the parts of a .git that say nothing about the project's version. Search tools look in info, and git
// itself for the files of a linked worktree.
var unimportant = []string{"info", "commondir", "gitdir"}

// inDotGit returns the paths that lie in a .git, cleaned.
func inDotGit(names []string) (kept []string) {
	for _, name := range names {
		if strings.Contains(name, "/.git/") { // which is quicker
			kept = append(kept, path.Clean(name))
		}
	}
	return kept
}

// isWalked reports whether a step has gone through a whole checkout, as a recursive glob does. It has then not asked
// about any one directory of the .git.
func isWalked(top string, listed []string) bool { return slices.Contains(listed, top+"/.git/objects") }

// partialListing returns an error for a directory of a .git that the step has listed, and that may lack names.
func partialListing(listed []string) error {
	for _, name := range listed {
		top, inside, _ := strings.Cut(name, "/.git/")
		own, err := os.ReadFile(top + "/.git/" + answers.Marker)
		first, _, _ := strings.Cut(inside, "/")
		if err != nil || first != "refs" && first != "hooks" || isWalked(top, listed) {
			continue
		} else if step.Within(inside, "refs/tags") {
			if hasAll, err := storedAnswer(own, answers.HasAllLooseTags); err == nil && hasAll == answers.Yes {
				continue
			}
		}
		return fmt.Errorf("a command has listed .git/%s, of which steps get only a part.\n%s", inside, remedy)
	}
	return nil
}

func storedAnswer(own []byte, file answers.File) (string, error) {
	text, err := os.ReadFile(path.Join(step.DefaultDir, answers.Root, string(own), string(file)))
	return string(text), err
}

// missedFile returns an error for a file of a .git that the step has found absent, and that the checkout may have.
func missedFile(sought, listed []string) error {
	for _, name := range sought {
		top, inside, isInside := strings.Cut(name, "/.git/")
		if !isInside || exists(name) {
			continue
		}
		own, err := os.ReadFile(top + "/.git/" + answers.Marker)
		if err != nil { // it is the build's own repository
			continue
		}
		// A tool may seek one name in every directory.
		isProbe := isWalked(top, listed) && strings.HasPrefix(inside, "refs/tags/") &&
			slices.Contains(sought, top+"/.git/refs/heads/"+path.Base(name))
		if !isProbe && referenceFile().MatchString(inside) {
			return fmt.Errorf("a command has looked for .git/%s, and steps get only the files of the current branch and "+
				"its tags.\n%s", inside, remedy)
		}
		first, _, _ := strings.Cut(inside, "/")
		if first == "hooks" && !isWalked(top, listed) {
			first = inside
		}
		if slices.Contains(unimportant, first) || strings.HasPrefix(first, ".") || exists(top+"/.git/"+first) {
			continue
		}
		real, err := storedAnswer(own, answers.PrivateNames)
		if err != nil {
			return err
		} else if slices.Contains(strings.Split(real, "\x00"), first) {
			return fmt.Errorf("a command has looked for .git/%s, which no step gets.\n%s", inside, remedy)
		}
	}
	return nil
}

// refuse leaves the reason for Guard.
func refuse(reason string) error {
	file, err := os.OpenFile(refusedFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	_, err = file.WriteString(reason + "\n")
	return errors.Join(err, file.Close())
}
