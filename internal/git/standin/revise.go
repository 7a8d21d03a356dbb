package standin

// This file revises the answers about changed files by the build's own edits. Every question gets them through get,
// so none can see the checkout as it was before.

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/quarrylabs/quarry/internal/git/answers"
	"github.com/quarrylabs/quarry/internal/lazy"
)

// revision returns how to work out an answer after some edits, or nil for one that no edit changes.
func revision(file answers.File) func(*question, []edit) (string, error) {
	for _, form := range answers.Statuses {
		if file == form.File() {
			return func(q *question, edits []edit) (string, error) { return q.reviseStatus(form, edits) }
		}
	}
	switch file {
	case answers.Stale:
		return (*question).reviseStale
	case answers.IsDirty:
		return (*question).reviseDirt
	case answers.SubmodulesDirty:
		return func(q *question, edits []edit) (string, error) {
			hasOne := slices.ContainsFunc(edits, func(e edit) bool { return e.isSubmodule })
			return cmp.Or(yesIf(hasOne), q.stored(file)), nil
		}
	}
	for _, which := range answers.Diffs {
		if strings.HasSuffix(string(which), "--cached") {
			continue
		}
		switch file {
		case which.Differs():
			return func(q *question, edits []edit) (string, error) {
				lines, err := q.reviseDiff(which, edits)
				return yesIf(len(lines) > 0), err
			}
		case which.Names():
			return func(q *question, edits []edit) (string, error) {
				lines, err := q.reviseDiff(which, edits)
				return inOrder(lines), cmp.Or(err, checkSpelling(edits))
			}
		case which.Summary():
			return func(_ *question, edits []edit) (string, error) {
				return "", errChanged(edits[0].name, "how many lines differ")
			}
		}
	}
	return nil
}

func yesIf(isTrue bool) string {
	if isTrue {
		return answers.Yes
	}
	return ""
}

// plainName matches the names that git never quotes.
var plainName = lazy.Regexp(`^[!#-\[\]-~]+$`)

func checkSpelling(edits []edit) error {
	for _, e := range edits {
		if !plainName().MatchString(e.name) {
			return errChanged(e.name, "how git would spell it")
		}
	}
	return nil
}

func unquoted(name string) string {
	if plain, err := strconv.Unquote(name); err == nil && name[0] == '"' {
		return plain
	}
	return name
}

// nameInStatus returns the path of a line, which is the second one for a renamed file.
func nameInStatus(line string) string {
	name := line[len("XY "):]
	if _, second, isPair := strings.Cut(name, " -> "); isPair && strings.ContainsAny(line[:2], "RC") {
		name = second
	}
	return unquoted(name)
}

// nameInDiff is nameInStatus for a line of git diff --name-status.
func nameInDiff(line string) string { return unquoted(line[strings.LastIndexByte(line, '\t')+1:]) }

// nameInStale returns the path of a line of git update-index --refresh.
func nameInStale(line string) string { return line[:max(strings.LastIndex(line, ": needs "), 0)] }

// inOrder joins lines by their paths, as git lists them.
func inOrder(lines map[string]string) string {
	var sorted []string
	for _, name := range slices.Sorted(maps.Keys(lines)) {
		sorted = append(sorted, lines[name])
	}
	return strings.Join(sorted, "\n")
}

// statusLines returns those of tracked files by their paths, and the others in order.
func (q *question) statusLines(file answers.File) (tracked map[string]string, untracked []string) {
	tracked = map[string]string{}
	for line := range strings.SplitSeq(q.stored(file), "\n") {
		if strings.HasPrefix(line, "??") {
			untracked = append(untracked, line)
		} else if line != "" {
			tracked[nameInStatus(line)] = line
		}
	}
	return tracked, untracked
}

// intent matches a status after git add --intent-to-add. Git may pair that file with any other.
var intent = lazy.Regexp(`(?m)^ [AR]`)

func (q *question) reviseStatus(form answers.Status, edits []edit) (string, error) {
	lines, untracked := q.statusLines(form.File())
	for _, e := range edits {
		line := []byte(cmp.Or(lines[e.name], "   "+e.name))
		switch {
		case intent().MatchString(q.stored(porcelain)):
			return "", errChanged(e.name, "")
		case e.isSubmodule && form.IsShort && line[1] != 'M': // which stands for another commit there
			line[1] = 'm'
		default:
			line[1] = e.letter
		}
		if lines[e.name] = string(line); strings.HasPrefix(lines[e.name], "  ") {
			delete(lines, e.name)
		}
	}
	return strings.Trim(inOrder(lines)+"\n"+strings.Join(untracked, "\n"), "\n"), checkSpelling(edits)
}

// addedLine matches a comparison with a new path.
var addedLine = lazy.Regexp(`(?m)^[ARC]`)

// reviseDiff returns the lines of a comparison by their paths.
func (q *question) reviseDiff(which answers.Diff, edits []edit) (map[string]string, error) {
	lines := map[string]string{}
	for line := range strings.SplitSeq(q.stored(which.Names()), "\n") {
		if line != "" {
			name := nameInDiff(line)
			lines[name] = strings.TrimPrefix(lines[name]+"\n"+line, "\n") // a path in conflict has two
		}
	}
	status, _ := q.statusLines(porcelain)
	withHead := strings.HasSuffix(string(which), "HEAD")
	for _, e := range edits {
		was := cmp.Or(status[e.name], "  ")
		// Git may pair a deleted file with an added one.
		mayBeRenamed := (e.letter == 'D' || was[1] == 'D') && addedLine().MatchString(q.stored(which.Names()))
		if strings.ContainsRune("AR", rune(was[1])) || withHead && was[0] != ' ' || mayBeRenamed {
			return nil, errChanged(e.name, "")
		} else if lines[e.name] = string(e.letter) + "\t" + e.name; e.letter == ' ' {
			delete(lines, e.name)
		}
	}
	return lines, nil
}

func (q *question) reviseDirt(edits []edit) (string, error) {
	status, _ := q.statusLines(porcelain)
	for _, e := range edits {
		if isStaged := cmp.Or(status[e.name], " ")[0] != ' '; isStaged && e.letter != 'D' || !isStaged && e.letter != ' ' {
			return answers.Yes, nil
		}
	}
	lines, err := q.reviseDiff(answers.FilesHead, edits)
	return yesIf(len(lines) > 0), err
}

// reviseStale passes over submodules, which need no update for what their files hold.
func (q *question) reviseStale(edits []edit) (string, error) {
	lines := map[string]string{}
	for line := range strings.Lines(q.stored(answers.Stale)) {
		lines[nameInStale(line)] = strings.TrimSuffix(line, "\n")
	}
	for _, e := range edits {
		if e.letter != ' ' && !e.isSubmodule {
			lines[e.name] = e.name + ": needs update"
		} else if e.letter == ' ' {
			delete(lines, e.name)
		}
	}
	return inOrder(lines), nil
}
