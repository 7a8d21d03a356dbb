package standin

// This file answers questions about the checkout's files: which have changed, and which are tracked.

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/git/answers"
	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/step"
)

var (
	errContent       = errors.New("they get only the names of the changed files, and this checkout is dirty")
	errUntrackedMode = errors.New("they get only the untracked files that status.showUntrackedFiles lets through")
	errAssumed       = errors.New("git is told to assume that some file is unchanged")
	errNoChange      = errors.New("they cannot change the checkout")
)

// porcelain has what git status --porcelain prints.
var porcelain = answers.Status{}.File()

const untrackedMode = "status.showuntrackedfiles"

// inCheckout returns the path of the command's directory from the checkout's top, or ".".
func (q *question) inCheckout() string {
	return path.Join(q.get(answers.Prefix), "."+strings.TrimPrefix(q.dir, q.home))
}

// narrow keeps the lines that are about some paths, or all lines if there are no paths. nameIn gives a line's path.
func (q *question) narrow(text string, paths []string, nameIn func(line string) string) (kept []string, _ error) {
	if text == "" {
		return nil, nil
	} else if len(paths) == 0 {
		return strings.Split(text, "\n"), nil
	}
	for line := range strings.SplitSeq(text, "\n") {
		name, isAsked := strings.TrimSuffix(nameIn(line), "/"), false
		for _, asked := range paths {
			if inHome, isAbsolute := strings.CutPrefix(asked+"/", q.home+"/"); isAbsolute {
				asked = path.Join(q.get(answers.Prefix), "./"+inHome)
			} else if !path.IsAbs(asked) && !strings.HasPrefix(asked, ":") {
				asked = path.Join(q.inCheckout(), asked)
			}
			if asked == "." {
				isAsked = true
				break
			}
			// Git would match a pattern, unquote a name, split a renaming, or look into an untracked directory.
			if strings.ContainsAny(asked, `*?[\:`) || path.IsAbs(asked) || strings.ContainsAny(name, "\"\t>") ||
				strings.HasPrefix(asked, name+"/") {
				return nil, errors.New("they cannot tell whether " + name + " is among those paths")
			}
			isAsked = isAsked || step.Within(name, asked)
		}
		if isAsked {
			kept = append(kept, line)
		}
	}
	return kept, nil
}

// checkSubmodules refuses an option that may change a stored answer. It changes nothing if it hides every change of a
// submodule, and the answer lists none either. nameIn gives the path of a line of that.
func (q *question) checkSubmodules(a arguments, answer answers.File, nameIn func(line string) string) error {
	const option = "--ignore-submodules"
	if !a.has(option) || !q.is(answers.SubmodulesDirty) {
		return nil
	}
	isAlike := slices.Contains(strings.Fields(q.get(answers.SubmodulesHiddenBy)), cmp.Or(a.last(option), "all")) &&
		!slices.ContainsFunc(q.edits().tracked, func(e edit) bool { return e.isSubmodule })
	changed := strings.Split(q.get(answers.ChangedSubmodules), "\x00")
	for line := range strings.Lines(q.get(answer)) {
		isAlike = isAlike && !slices.Contains(changed, nameIn(strings.TrimSuffix(line, "\n")))
	}
	if !isAlike {
		return unknownOption(option + " while a submodule has changed")
	}
	return nil
}

func (q *question) status() (Reply, error) {
	a, err := q.arguments("--porcelain -s --short -uno -uall -unormal -u --untracked-files -z --ignore-submodules " +
		"--no-branch")
	if err != nil {
		return Reply{}, err
	} else if !a.has("--porcelain", "-s", "--short", "-z") {
		return Reply{}, errors.New("they get only its short form, which --porcelain prints")
	}
	var form answers.Status
	untracked := ""
	for _, o := range a.options { // the last of each kind counts
		switch o.name {
		case "--porcelain", "-s", "--short":
			form.IsShort = o.name != "--porcelain"
		case "-u", "--untracked-files":
			untracked = cmp.Or(o.value, "all")
		case "-uno", "-uall", "-unormal":
			untracked = o.name[len("-u"):]
		}
	}
	if form.HidesUntracked = untracked == "no"; untracked != "" && !form.HidesUntracked && q.hasSetting(untrackedMode) {
		return Reply{}, errUntrackedMode
	} else if err := q.checkSubmodules(a, form.File(), nameInStatus); err != nil {
		return Reply{}, err
	}
	nameIn := func(line string) string { return line[len("XY "):] }
	lines, err := q.narrow(q.get(form.File()), append(a.operands, a.paths...), nameIn)
	if err != nil {
		return Reply{}, err
	}
	if !form.HidesUntracked {
		err = q.checkUntracked(append(a.operands, a.paths...))
	}
	if form.IsShort {
		err = cmp.Or(err, q.checkShortStatus(a, len(lines) == 0))
	}
	if err != nil {
		return Reply{}, err
	}
	here := q.inCheckout()
	isRelative := form.IsShort && !a.has("-z") && here != "."
	for i, line := range lines {
		isPlain, isDirectory := !strings.ContainsAny(line, `">`), strings.HasSuffix(strings.TrimSuffix(line, `"`), "/")
		lacksFiles := untracked == "all" && (isDirectory || q.is(answers.HasDisplaced))
		if strings.HasSuffix(a.last("--porcelain"), "2") || lacksFiles || !isPlain && (isRelative || a.has("-z")) {
			return Reply{}, errors.New("they do not get the changed files in that form")
		} else if isRelative {
			name, _ := filepath.Rel(here, line[3:]) // both start at the top
			if lines[i] = line[:3] + name; isDirectory {
				lines[i] += "/"
			}
		}
	}
	reply, err := printed(lines...)
	if a.has("-z") {
		reply.Output = strings.ReplaceAll(reply.Output, "\n", "\x00")
	}
	return reply, err
}

// diff also answers diff-index and diff-files, as they would after a refresh of the index.
func (q *question) diff() (Reply, error) {
	if slices.Contains(q.words, "--no-index") {
		return q.diffOwnFiles()
	}
	a, err := q.arguments("--quiet --exit-code --cached --staged --name-only --name-status --shortstat --stat " +
		"--numstat --raw -p --patch -s --no-patch -q --no-ext-diff --no-color --ignore-submodules")
	if err != nil {
		return Reply{}, err
	}
	which, paths, err := q.comparison(a)
	if err != nil {
		return Reply{}, err
	} else if strings.Contains(string(which), "HEAD") && q.get(answers.Commit) == "" {
		return fatal("bad revision 'HEAD'")
	} else if err := q.checkSubmodules(a, which.Names(), nameInDiff); err != nil {
		return Reply{}, err
	}
	differs, isQuiet := q.is(which.Differs()), a.has("--quiet", "-s", "--no-patch")
	if differs && q.command == "diff" {
		if err := q.checkSettings("diff", spare(true, answers.IgnoresSubmodules), spare(isQuiet, "diff.orderfile"),
			spare(q.inCheckout() == ".", "diff.relative")); err != nil {
			return Reply{}, err
		}
	}
	var lines []string
	if differs && (len(paths) > 0 || !isQuiet) { // otherwise the step would depend on which files have changed
		lines, err = q.narrow(q.get(which.Names()), paths, func(line string) string {
			return line[strings.IndexByte(line, '\t')+1:]
		})
		differs = len(lines) > 0
	}
	switch {
	case err != nil:
		return Reply{}, err
	case !differs || isQuiet:
		lines = nil
	case a.has("--stat", "--numstat", "--raw", "-p", "--patch"):
		return Reply{}, errContent
	case a.has("--name-only"):
		for i, line := range lines {
			lines[i] = line[strings.LastIndexByte(line, '\t')+1:]
		}
	case a.has("--shortstat") && len(paths) == 0:
		lines = []string{q.get(which.Summary())}
	case !a.has("--name-status"):
		return Reply{}, errContent
	}
	reply, err := printed(lines...)
	if differs && a.has("--quiet", "--exit-code") {
		reply.Code = 1
	}
	return reply, err
}

// comparison returns what a diff compares, and for which paths.
func (q *question) comparison(a arguments) (which answers.Diff, paths []string, _ error) {
	which, paths = answers.Diff(q.command), a.operands
	if len(paths) > 0 && q.isHead(paths[0]) {
		which, paths = which+" HEAD", paths[1:]
	}
	if a.has("--cached", "--staged") {
		which += " --cached"
	}
	if which == "diff HEAD --cached" && q.get(answers.Commit) != "" { // git's manual gives these as one command
		which = answers.Staged
	}
	isRevision := func(name string) bool { return resolve(q.dir, name) == "" || len(a.paths) > 0 } // as git takes it
	if !slices.Contains(answers.Diffs, which) || slices.ContainsFunc(paths, isRevision) {
		return "", nil, errors.New("they can compare the files only with the index and with HEAD")
	}
	return which, slices.Concat(paths, a.paths), nil
}

// updateIndex heeds only the options that come before the refresh, as git does.
func (q *question) updateIndex() (Reply, error) {
	a, err := q.arguments("-q --refresh --really-refresh --ignore-submodules --unmerged")
	if err != nil || len(a.operands)+len(a.paths) > 0 {
		return Reply{}, cmp.Or(err, errNoChange)
	}
	var reply Reply
	for i, o := range a.options {
		before, file := arguments{options: a.options[:i]}, answers.Stale
		if before.has("-q") {
			file = answers.Unmerged
		}
		switch {
		case !strings.HasSuffix(o.name, "-refresh"):
		case o.name == "--really-refresh" && q.is(answers.AssumesUnchanged):
			return Reply{}, errAssumed
		case before.has("--unmerged") && q.get(answers.Unmerged) != "":
			return Reply{}, unknownOption("--unmerged during a conflict")
		case q.get(file) != "":
			reply = Reply{Output: reply.Output + q.get(file) + "\n", Code: 1}
			err = cmp.Or(err, q.checkSubmodules(before, file, nameInStale))
		}
	}
	return reply, err
}

// fromTop matches a path that git reads from the top of the checkout.
var fromTop = lazy.Regexp(`^:([!^]?/|\([^)]*top)`)

func (q *question) lsFiles() (Reply, error) {
	a, err := q.arguments("-z -c --cached --error-unmatch -m --modified -d --deleted -o --others --exclude-standard")
	asksOthers, asksChanged := a.has("-o", "--others"), a.has("-m", "--modified", "-d", "--deleted")
	if err == nil && asksOthers {
		err = q.checkUntracked(nil)
	}
	switch {
	case err != nil:
		return Reply{}, err
	case asksOthers && q.hasSetting(untrackedMode):
		return Reply{}, errUntrackedMode
	case asksOthers && (!a.has("--exclude-standard") || q.is(answers.HasDisplaced) ||
		strings.Contains("\n"+q.get(porcelain), "\n??")):
		return Reply{}, errors.New("they get untracked files only as git status --porcelain prints them")
	case asksChanged && q.is(answers.AssumesUnchanged):
		return Reply{}, errAssumed
	case asksChanged && q.get(answers.Stale) != "":
		return Reply{}, errors.New("they get changed files only as git status --porcelain and git diff --name-only " +
			"print them")
	case (asksOthers || asksChanged) && !a.has("-c", "--cached"):
		return Reply{}, nil
	case !q.hasTop() && slices.ContainsFunc(q.words, fromTop().MatchString):
		return Reply{}, errors.New("they get only the project's files")
	}
	return q.in(0, func(r *repository) (Reply, error) { return r.listTracked(a) })
}

// listTracked has the system's git match the paths, in an index of the names alone.
func (r *repository) listTracked(a arguments) (Reply, error) {
	var entries strings.Builder
	const sha1Digits = 40
	object := strings.Repeat("1", max(len(r.get(answers.Commit)), sha1Digits))
	names, stage := strings.Split(r.get(answers.Tracked), "\x00"), 0
	for i, name := range names[:len(names)-1] {
		if i > 0 && name == names[i-1] { // a path in conflict is there for each of its stages
			stage++
		} else if stage = 0; name == names[i+1] {
			stage = 1
		}
		fmt.Fprintf(&entries, "100644 %s %d\t%s\x00", object, stage, name)
	}
	r.workTree, r.input = r.home, strings.NewReader(entries.String())
	if reply, err := trust(r.run("update-index", "-z", "--index-info")); err != nil {
		return reply, err
	}
	words := []string{"ls-files"}
	for _, option := range []string{"-z", "--error-unmatch"} {
		if a.has(option) {
			words = append(words, option)
		}
	}
	reply, err := r.run(slices.Concat(words, []string{"--"}, a.operands, a.paths)...)
	if reply.Code == 1 { // a path is not tracked
		return reply, err
	}
	return trust(reply, err)
}
