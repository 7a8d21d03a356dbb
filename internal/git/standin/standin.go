// Package standin is the program git of a project's steps. It gives the answers of the user's checkout, as package
// answers lays them out.
//
// Invariant: a question about that checkout gets what git would say there after the build's own edits, or it
// fails the step. So commands and their options are allowed by name, and all else is refused. Questions about commits
// go to the system's git, in a small repository that is made for the purpose. If that lacks an object, git complains,
// and the question is refused. Commands in any other repository go to the system's git unchanged.
package standin

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kballard/go-shellquote"

	"github.com/quarrylabs/quarry/internal/git/answers"
	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/step"
)

// A Place is where a stand-in works.
type Place struct {
	Root    string // the generator's working directory
	Scratch string // a directory for the small repositories
	// Written returns at least the paths in the project that the build has written so far.
	Written func() ([]string, error)
}

// A Reply is what git prints, and its exit code.
type Reply struct {
	Output, Messages string
	Code             int
}

const fatalCode = 128 // git's

// errNotOurs says that a command is for the system's git.
var errNotOurs = errors.New("it is not about the project's checkout")

// Main does what git would with some arguments, and returns its exit code.
func Main(arguments []string, written func() ([]string, error)) int {
	place := Place{step.DefaultDir, answers.TrapDir, written}
	dir, err := os.Getwd()
	var reply Reply
	if err == nil {
		reply, err = place.Ask(dir, arguments)
	}
	switch {
	case errors.Is(err, errNotOurs):
		return place.passOn(arguments)
	case err != nil:
		reason := fmt.Sprintf("steps cannot get the answer to '%s' from .git: %v",
			shellquote.Join(append([]string{"git"}, arguments...)...), err)
		fmt.Fprintln(os.Stderr, "quarry:", errors.Join(errors.New(reason), refuse(reason)))
		return fatalCode
	}
	fmt.Fprint(os.Stderr, reply.Messages)
	fmt.Print(reply.Output)
	return reply.Code
}

// systemsGit returns the next git on PATH.
func (p Place) systemsGit() (string, error) {
	for _, dir := range filepath.SplitList(os.Getenv("PATH")) {
		if name := filepath.Join(dir, "git"); name != filepath.Join(p.Root, answers.StandIn) && filepath.IsAbs(name) {
			if _, err := exec.LookPath(name); err == nil {
				return name, nil
			}
		}
	}
	return "", errors.New("the step's system has no git")
}

func (p Place) passOn(arguments []string) int {
	git, err := p.systemsGit()
	if err == nil {
		// With a ceiling, git in the build directory finds no .git that lies above the project.
		ceiling := "GIT_CEILING_DIRECTORIES=" + strings.TrimSuffix(p.Root+":"+os.Getenv("GIT_CEILING_DIRECTORIES"), ":")
		process := exec.Command(git, arguments...)
		process.Stdin, process.Stdout, process.Stderr = os.Stdin, os.Stdout, os.Stderr
		process.Env = append(os.Environ(), ceiling)
		if err = process.Run(); process.ProcessState != nil && process.ProcessState.Exited() {
			return process.ProcessState.ExitCode()
		}
	}
	fmt.Fprintln(os.Stderr, "git:", err)
	const notFoundCode = 127 // the shell's
	return notFoundCode
}

// A question is one command about a checkout of the project.
type question struct {
	Place
	settings []string // git's own options that matter: each -c, and its value
	abbrev   string   // the value of core.abbrev among those
	command  string
	words    []string // after the command

	dotGit string // as the step finds it
	home   string // the directory of the checkout that the step has: its top, or the project
	dir    string // where the command runs, at or below home
	given  string // where it was given
	// isOutside says that it was given in the build directory. It is answered as in the project, since a build
	// directory lies in the checkout as a rule.
	isOutside bool
	// isAstray says that it was given in another input of the generator's, which may come from any checkout.
	isAstray bool
	own      string // the name of the checkout's directory of answers
	unread   error  // of the first answer that could not be read or revised
	edited   *edits // once they are known
}

// Ask answers a command of git's that is given in a directory. Any error but errNotOurs is a refusal.
func (p Place) Ask(dir string, arguments []string) (Reply, error) {
	q := &question{Place: p, dir: dir}
	gitDir, unknown := q.parse(arguments)
	if slices.Contains([]string{"", "version", "help", "init", "clone"}, q.command) ||
		!q.find(cmp.Or(gitDir, os.Getenv("GIT_DIR"))) {
		return Reply{}, errNotOurs
	} else if unknown != "" {
		return Reply{}, unknownOption(unknown)
	}
	answer := commands[q.command]
	if answer == nil {
		return Reply{}, errors.New("they get only the newest commits, their tags, and the names of the changed files")
	}
	reply, err := answer(q)
	if q.isAstray && !errors.Is(err, errNotOurs) {
		return Reply{}, errors.New("this directory may come from another checkout than the project's")
	}
	return reply, cmp.Or(q.unread, err)
}

var commands = map[string]func(*question) (Reply, error){
	"rev-parse": (*question).revParse, "describe": (*question).describe, "log": (*question).log, "show": (*question).log,
	"rev-list": (*question).revList, "symbolic-ref": (*question).symbolicRef, "branch": (*question).branch,
	"tag": (*question).tag, "cat-file": (*question).catFile, "merge-base": (*question).mergeBase,

	"status": (*question).status, "diff": (*question).diff, "diff-index": (*question).diff, "diff-files": (*question).diff,
	"update-index": (*question).updateIndex, "ls-files": (*question).lsFiles, "submodule": (*question).submodule,

	"config": (*question).config, "apply": (*question).apply, "hash-object": (*question).hashObject,
}

func unknownOption(option string) error { return fmt.Errorf("they have no answer for %s", option) }

// harmlessSetting matches those that change no stored answer.
var harmlessSetting = lazy.Regexp(`(?i)^(core\.(abbrev=\d+$|fsmonitor|pager|longpaths)|` +
	`color\.\w+=(false|never)$|(advice|gc|i18n|log|protocol|safe|user)\.)`)

// parse reads the options that come before the command. It returns the value of --git-dir, and an option that it does
// not know.
func (q *question) parse(words []string) (gitDir, unknown string) {
	for len(words) > 0 && strings.HasPrefix(words[0], "-") {
		option, value, hasValue := strings.Cut(words[0], "=")
		takesValue := slices.Contains([]string{"-C", "-c", "--git-dir", "--work-tree", "--namespace"}, option)
		if words = words[1:]; takesValue && !hasValue && len(words) > 0 {
			value, words = words[0], words[1:]
		}
		switch option {
		case "-C":
			q.dir = resolve(q.dir, value)
		case "-c":
			q.settings = append(q.settings, option, value)
			if key, digits, _ := strings.Cut(strings.ToLower(value), "="); key == "core.abbrev" {
				q.abbrev = digits
			}
			if !harmlessSetting().MatchString(value) {
				unknown = "the setting " + value
			}
		case "--git-dir":
			gitDir = value
		case "--work-tree", "--no-pager", "-P", "--no-optional-locks":
		case "--version", "-v", "--help", "-h":
			return "", ""
		default:
			unknown = option
		}
	}
	if len(words) > 0 {
		q.command, q.words = words[0], words[1:]
	}
	return gitDir, unknown
}

// resolve returns a path without links, or "" if there is nothing at it.
func resolve(dir, name string) string {
	if !filepath.IsAbs(name) && dir == "" {
		return ""
	} else if !filepath.IsAbs(name) {
		name = dir + "/" + name
	}
	resolved, _ := filepath.EvalSymlinks(name) // git reports that error
	return resolved
}

// find reports whether the command is about one of the project's checkouts.
func (q *question) find(gitDir string) bool {
	if q.dir = resolve(q.dir, "."); q.dir == "" {
		return false
	}
	q.given = q.dir
	project := filepath.Join(q.Root, answers.Project)
	if q.dotGit = resolve(q.dir, gitDir); gitDir == "" {
		q.dotGit = discover(q.dir)
		if q.dotGit == "" && step.Within(q.dir, q.Root) && os.Getenv("GIT_CEILING_DIRECTORIES") == "" {
			q.dotGit = project + "/.git"
		}
	}
	own, err := os.ReadFile(q.dotGit + "/" + answers.Marker)
	if q.dotGit == "" || err != nil {
		return false
	}
	if q.own, q.home = string(own), filepath.Dir(q.dotGit); q.home == q.Root {
		q.home = project
	}
	if q.isOutside = !step.Within(q.dir, q.home); q.isOutside {
		q.isAstray = gitDir == "" && q.dir != q.Root && !step.Within(q.dir, filepath.Join(q.Root, answers.Build))
		q.dir = q.home
	} else if gitDir == "" && q.dir != q.home && q.is(answers.HasOthers) {
		q.isAstray = !strings.Contains("\x00"+q.get(answers.Tracked), "\x00"+q.dir[len(q.home)+1:]+"/")
	}
	return true
}

// discover returns the repository that git would find from a directory, or "".
func discover(dir string) string {
	ceilings := append(filepath.SplitList(os.Getenv("GIT_CEILING_DIRECTORIES")), "/")
	for {
		if exists(dir + "/.git") {
			return dir + "/.git"
		} else if exists(dir+"/HEAD") && exists(dir+"/objects") && exists(dir+"/refs") {
			return dir
		}
		dir = filepath.Dir(dir)
		if slices.ContainsFunc(ceilings, func(c string) bool { return filepath.Clean(c) == dir }) {
			return ""
		}
	}
}

// get returns one of the checkout's answers, on which the step then depends.
func (q *question) get(file answers.File) string {
	if revise := revision(file); revise != nil && len(q.edits().tracked) > 0 {
		text, err := revise(q, q.edits().tracked)
		q.unread = cmp.Or(q.unread, err)
		return text
	}
	return q.stored(file)
}

// stored returns an answer as it was when the build was submitted.
func (q *question) stored(file answers.File) string {
	text, err := os.ReadFile(filepath.Join(q.Root, answers.Root, q.own, string(file)))
	q.unread = cmp.Or(q.unread, err)
	return string(text)
}

func (q *question) is(file answers.File) bool { return q.get(file) == answers.Yes }

// hasTop reports whether the step has the whole checkout, and not only a directory of it.
func (q *question) hasTop() bool { return q.home == filepath.Dir(q.dotGit) }

func printed(lines ...string) (Reply, error) {
	if text := strings.Join(lines, "\n"); text != "" {
		return Reply{Output: text + "\n"}, nil
	}
	return Reply{}, nil
}

func fatal(format string, values ...any) (Reply, error) {
	return Reply{Messages: "fatal: " + fmt.Sprintf(format, values...) + "\n", Code: fatalCode}, nil
}
