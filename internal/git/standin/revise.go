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
	switch file {
	case answers.Status, answers.ShortStatus:
		return func(q *question, edits []edit) (string, error) { return q.reviseStatus(file, edits) }
	case answers.IsDirty:
		return (*question).reviseDirt
	case answers.SubmodulesDirty:
		return func(q *question, edits []edit) (string, error) {
			hasOne := slices.ContainsFunc(edits, func(e edit) bool { return e.isSubmodule })
			return cmp.Or(yesIf(hasOne), q.stored(file)), nil
		}
	}
	for _, which := range []answers.Diff{answers.Unstaged, answers.SinceHead} {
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

func (q *question) reviseStatus(file answers.File, edits []edit) (string, error) {
	lines, untracked := q.statusLines(file)
	for _, e := range edits {
		line := []byte(cmp.Or(lines[e.name], "   "+e.name))
		switch {
		case strings.ContainsRune("AR", rune(line[1])): // git add --intent-to-add
			return "", errChanged(e.name, "")
		case e.isSubmodule && file == answers.ShortStatus && line[1] != 'M': // which stands for another commit there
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

// reviseDiff returns the lines of a comparison by their paths.
func (q *question) reviseDiff(which answers.Diff, edits []edit) (map[string]string, error) {
	lines := map[string]string{}
	for line := range strings.SplitSeq(q.stored(which.Names()), "\n") {
		if line != "" {
			lines[unquoted(line[strings.LastIndexByte(line, '\t')+1:])] = line
		}
	}
	status, _ := q.statusLines(answers.Status)
	for _, e := range edits {
		was := cmp.Or(status[e.name], "  ")
		mayBeRenamed := e.letter == 'D' && q.stored(answers.Staged.Differs()) != ""
		if strings.ContainsRune("AR", rune(was[1])) || which == answers.SinceHead && (was[0] != ' ' || mayBeRenamed) {
			return nil, errChanged(e.name, "")
		} else if lines[e.name] = string(e.letter) + "\t" + e.name; e.letter == ' ' {
			delete(lines, e.name)
		}
	}
	return lines, nil
}

func (q *question) reviseDirt(edits []edit) (string, error) {
	status, _ := q.statusLines(answers.Status)
	for _, e := range edits {
		if isStaged := cmp.Or(status[e.name], " ")[0] != ' '; isStaged && e.letter != 'D' || !isStaged && e.letter != ' ' {
			return answers.Yes, nil
		}
	}
	lines, err := q.reviseDiff(answers.SinceHead, edits)
	return yesIf(len(lines) > 0 || strings.Contains("\n"+q.stored(answers.Status), "\nMM ")), err
}
