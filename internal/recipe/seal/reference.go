package seal

import (
	"errors"
	"fmt"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
)

// parseReference splits a reference into its start and its selections.
func parseReference(text string) (r draftReference, err error) {
	if err := recipe.CheckWord(text); err != nil {
		return r, err
	}
	var rest string
	if recipe.IsLocal(text) {
		r.start, rest = cutPath(text)
	} else if text == recipe.ProgramReference || asksGit(text) {
		r.start = text
	} else if text == recipe.NoGitReference {
		r.start = recipe.FormatStored(content.Node{Ref: content.Empty, Kind: content.KindDirectory})
	} else if stored, path, ok := cutStored(text); ok {
		r.start, rest = stored, path
	} else {
		caret := strings.IndexByte(text, '^')
		if caret <= 0 {
			return r, errors.New(`write STEP^OUTPUT, a local path that begins with "./" or "../", or what 'quarry put' printed`)
		}
		r.start = text[:caret]
		if r.output, rest, err = cutOutput(text[caret:]); err != nil {
			return r, err
		}
	}
	for rest != "" && err == nil {
		var selection recipe.Selection
		if rest[0] == '^' {
			selection.Output, rest, err = cutOutput(rest)
		} else {
			selection.Path, rest, err = cutSelectedPath(rest)
		}
		r.selections = append(r.selections, selection)
	}
	return r, err
}

// asksGit reports whether a reference is to git's answers about a local directory. With a ^, it names a step.
func asksGit(text string) bool {
	dir, found := strings.CutPrefix(text, recipe.GitReference)
	return found && recipe.IsLocal(dir) && !strings.Contains(dir, "^")
}

// cutOutput splits off the ^NAME with which text begins.
func cutOutput(text string) (name, rest string, err error) {
	end := 1
	for end < len(text) && text[end] != '^' && text[end] != '/' {
		end++
	}
	if err := recipe.CheckOutputName(text[1:end]); err != nil {
		return "", "", fmt.Errorf(`bad name after "^": %w`, err)
	}
	return text[1:end], text[end:], nil
}

// cutPath splits text before its first ^ that is not doubled, and undoes the doubling.
func cutPath(text string) (path, rest string) {
	for end := 0; ; end += len("^^") {
		caret := strings.IndexByte(text[end:], '^')
		if caret < 0 {
			caret = len(text) - end
		}
		if !strings.HasPrefix(text[end+caret:], "^^") {
			if path, rest = text[:end+caret], text[end+caret:]; end > 0 {
				path = strings.ReplaceAll(path, "^^", "^")
			}
			return path, rest
		}
		end += caret
	}
}

// cutSelectedPath splits off the /PATH with which text begins.
func cutSelectedPath(text string) (names []string, rest string, err error) {
	path, rest := cutPath(text)
	names = make([]string, 0, strings.Count(path, "/"))
	for name := range strings.SplitSeq(path, "/") {
		if recipe.IsEntryName(name) {
			names = append(names, name)
		} else if name != "" {
			return nil, "", fmt.Errorf("a selected path may not hold %q", name)
		}
	}
	if len(names) == 0 {
		return nil, "", errors.New(`no path follows "/"`)
	}
	return names, rest, nil
}
