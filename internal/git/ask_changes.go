package git

// This file asks git which files have changed. Its commands differ on that, so each gets its own question.

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/quarrylabs/quarry/internal/git/answers"
)

// askChanges first asks the widest question. The others have no line about any other path, so they are asked only about
// those, and not at all in a clean checkout.
func (q *inquiry) askChanges(cache string) {
	var tracked, untracked, submodules []string
	var hasConflict, hasDisplaced, hasStaged bool
	hiddenBy := []string{"all", "dirty", "untracked"}
	widest := q.git("", "status", "--porcelain=v2", "-z", "--no-renames", "--ignore-submodules=none")
	for _, record := range records(widest) {
		if name, isNew := strings.CutPrefix(record, "? "); isNew {
			untracked = append(untracked, name)
		} else if count := fieldsInStatus[record[0]]; count > 0 {
			fields := strings.SplitN(record, " ", count)
			tracked = append(tracked, fields[count-1])
			if fields[2][0] == 'S' {
				submodules = append(submodules, fields[count-1])
				hiddenBy = hiddenBy[:min(len(hiddenBy), levelsThatHide(fields[1], fields[2]))]
			}
			hasConflict = hasConflict || fields[0] == "u"
			hasStaged = hasStaged || fields[1][0] != '.' || fields[1] == ".A" || fields[1] == ".D" // as after git add -N
			info, err := os.Lstat(q.checkout.absolute(fields[count-1]))
			hasDisplaced = hasDisplaced || err == nil && info.IsDir() && fields[2][0] != 'S'
		}
	}
	hasSubmodule := len(submodules) > 0
	q.setIf(answers.SubmodulesDirty, hasSubmodule)
	q.set(answers.ChangedSubmodules, strings.Join(submodules, "\x00"))
	q.set(answers.SubmodulesHiddenBy, strings.Join(hiddenBy, " "))
	q.setIf(answers.HasDisplaced, hasDisplaced)
	index := ""
	if len(tracked) > 0 {
		scratch, err := makeScratch(cache)
		if err != nil {
			q.fail(fmt.Errorf("cannot copy the index of %s; set TMPDIR to a directory that you can write: %w",
				q.checkout.Top, err))
			return
		}
		defer func() { _ = os.RemoveAll(scratch) }()
		if index, err = q.copyIndex(scratch); err != nil {
			q.fail(&UnreadableError{q.checkout.Top, err})
			return
		}
	}
	ask := func(isNeeded bool, words ...string) string {
		if !isNeeded {
			return ""
		}
		return q.gitOn(index, "", words...)
	}
	q.set(answers.Stale, ask(index != "", "update-index", "--refresh"))
	q.set(answers.Unmerged, ask(hasConflict, "update-index", "-q", "--refresh"))
	var work sync.WaitGroup
	defer work.Wait()
	work.Go(func() {
		described := ask(index != "" && q.commit != "", "describe", "--always", "--exclude=*", "--dirty=+")
		q.setIf(answers.IsDirty, strings.HasSuffix(described, "+"))
	})
	// An option that has nothing to act on makes no other question. Each costs git a reading of the whole index.
	alike := map[answers.Status][]answers.Status{}
	for _, form := range answers.Statuses {
		asked := form
		if !hasSubmodule {
			asked = answers.Status{HidesUntracked: form.HidesUntracked && len(untracked) > 0}
		}
		alike[asked] = append(alike[asked], form)
	}
	for asked, forms := range alike {
		work.Go(func() {
			names := tracked
			if !asked.HidesUntracked {
				names = slices.Concat(tracked, untracked)
			}
			status := ask(len(names) > 0, append(asked.Command(), among(names)...)...)
			for _, form := range forms {
				q.set(form.File(), status)
			}
		})
	}
	for _, which := range answers.Diffs {
		work.Go(func() {
			words := slices.Concat(strings.Fields(string(which)), []string{"--raw", "--shortstat", "--no-color"}, among(tracked))
			mayDiffer := hasStaged || index != "" && !slices.Contains(words, "--cached")
			q.setDiff(which, ask(mayDiffer && (q.commit != "" || !slices.Contains(words, "HEAD")), words...))
		})
	}
}

// levelsThatHide takes a submodule's two fields in git status --porcelain=v2. It returns how many of "all", "dirty" and
// "untracked" pass over that change.
func levelsThatHide(letters, state string) int {
	switch {
	case letters == ".M" && state == "S..U":
		return 3
	case letters == ".M" && strings.HasPrefix(state, "S.M"):
		return 2
	}
	return 1
}

// makeScratch turns to the cache if TMPDIR is of no use, as in a shell that has outlived its login.
func makeScratch(cache string) (string, error) {
	dir, err := os.MkdirTemp("", "quarry-index")
	if err != nil && cache != "" && os.MkdirAll(cache, 0o700) == nil {
		return os.MkdirTemp(cache, "quarry-index")
	}
	return dir, err
}

// fieldsInStatus tells how many a changed and an unmerged path have in git status --porcelain=v2. The path is the last.
var fieldsInStatus = map[byte]int{'1': 9, 'u': 11}

// among returns the end of a command about some paths. With many, it is quicker to ask about all.
func among(names []string) []string {
	const most = 100
	words := []string{"--"}
	if len(names) <= most {
		for _, name := range names {
			words = append(words, ":(literal)"+name)
		}
	}
	return words
}

// copyIndex returns an index that git may refresh. It keeps the time, by which git tells which entries it can trust.
func (q *inquiry) copyIndex(dir string) (string, error) {
	original := q.checkout.absolute(q.git("", "rev-parse", "--git-path", "index"))
	index, err := filepath.Abs(dir + "/index")
	info, unseen := os.Stat(original)
	if err != nil || errors.Is(unseen, fs.ErrNotExist) { // git takes no index for an empty one
		return index, err
	}
	data, err := os.ReadFile(original)
	if err := errors.Join(unseen, err); err != nil {
		return "", err
	}
	return index, errors.Join(os.WriteFile(index, data, 0o600), os.Chtimes(index, info.ModTime(), info.ModTime()))
}

// setDiff leaves out the modes and objects, which would change with each edit.
func (q *inquiry) setDiff(which answers.Diff, printed string) {
	var names []string
	summary := ""
	for line := range strings.SplitSeq(printed, "\n") {
		if head, paths, _ := strings.Cut(line, "\t"); strings.HasPrefix(line, ":") {
			names = append(names, head[strings.LastIndexByte(head, ' ')+1:]+"\t"+paths)
		} else {
			summary = line
		}
	}
	q.setIf(which.Differs(), len(names) > 0)
	q.set(which.Names(), strings.Join(names, "\n"))
	q.set(which.Summary(), summary)
}
