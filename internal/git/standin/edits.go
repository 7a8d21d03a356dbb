package standin

// This file finds what the build itself has done to the checkout's files. See revise.go for what follows from it.

import (
	"bytes"
	"crypto/sha1" //nolint:gosec // It names git's objects.
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/git/answers"
)

// An edit is a tracked path that is no longer as it was submitted.
type edit struct {
	name        string // from the checkout's top
	letter      byte   // of its comparison with the index: 'M', 'D', or ' ' if the build has put it back
	isSubmodule bool
}

// edits are those of one checkout.
type edits struct {
	tracked []edit
	// others are the files that the build may have written, and that the checkout does not track, from its top.
	others     []string
	submodules []*question
}

// edits looks only once for a question.
func (q *question) edits() *edits {
	if q.edited == nil {
		q.edited = new(edits)
		if err := q.findEdits(); err != nil {
			q.unread = errors.Join(q.unread, err)
		}
	}
	return q.edited
}

// findEdits lists the project's directories, so the step depends on the names in them. It reads only the files that
// the build may have written.
func (q *question) findEdits() error {
	written, err := q.Written()
	if err != nil {
		return err
	}
	found, nested := map[string]bool{}, map[string]bool{}
	err = filepath.WalkDir(q.home, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || path == q.home {
			return err
		}
		name := path[len(q.home)+1:]
		found[name] = entry.IsDir()
		if entry.IsDir() && entry.Name() == ".git" {
			nested[filepath.Dir(name)] = exists(path + "/" + answers.Marker)
			return fs.SkipDir
		}
		return nil
	})
	if err != nil {
		return err
	}
	suspects := map[string]bool{}
	for _, path := range written {
		if name, isInside := strings.CutPrefix(path, q.home+"/"); isInside {
			isDirectory, isThere := found[name]
			suspects[name] = isThere && !isDirectory
		}
	}
	prefix := q.stored(answers.Prefix)
	for name := range strings.SplitSeq(strings.TrimSuffix(q.stored(answers.Tracked), "\x00"), "\x00") {
		isDirectory, isThere := found[name]
		if nested[name] {
			err = errors.Join(err, q.compareSubmodule(name))
		} else if name != "" && (suspects[name] || !isThere || isDirectory) {
			err = errors.Join(err, q.compare(name, isThere && !isDirectory))
		}
		delete(suspects, name)
	}
	for name, isFile := range suspects {
		for dir := filepath.Dir(name); isFile && dir != "."; dir = filepath.Dir(dir) {
			isFile = !nested[dir] // that checkout judges it
		}
		if isFile {
			q.edited.others = append(q.edited.others, prefix+name)
		}
	}
	slices.Sort(q.edited.others)
	return errors.Join(err, q.checkConversions())
}

// compare takes a tracked path in the project.
func (q *question) compare(name string, isThere bool) error {
	part, key := answers.PlaceOfSource(name)
	source, isKnown := answers.FindSource(q.stored(answers.Sources(part)), key)
	state, mode, data := answers.Absent, "", []byte(nil)
	if isThere {
		var err error
		if state, mode, data, err = readSource(q.home + "/" + name); err != nil {
			return err
		}
	}
	e := edit{name: q.stored(answers.Prefix) + name, letter: 'M'}
	switch {
	case !isKnown || source.Flag == "M": // it has a conflict
		return errChanged(e.name, "")
	case state == source.State || source.Flag != "H": // git is told to pass over that file
		return nil
	case !isThere:
		e.letter = 'D'
	case mode != source.Mode:
		return errChanged(e.name, "whether its mode counts")
	case isObject(data, source.Object) && strings.Contains("\n"+q.stored(answers.Stale), "\n"+e.name+": "):
		e.letter = ' '
	case isObject(data, source.Object) || isObject(bytes.ReplaceAll(data, []byte("\r\n"), []byte("\n")), source.Object):
		return errChanged(e.name, "whether its line ends count")
	}
	q.edited.tracked = append(q.edited.tracked, e)
	return nil
}

func errChanged(name, unknown string) error {
	if unknown == "" {
		unknown = "how git would list it"
	}
	return fmt.Errorf("the build has changed %s, and they cannot tell %s", name, unknown)
}

// readSource returns a file's answers.Source.State, its mode as git has it, and its bytes.
func readSource(path string) (state, mode string, data []byte, _ error) {
	info, err := os.Lstat(path)
	if err != nil {
		return "", "", nil, err
	} else if info.Mode().Type() == fs.ModeSymlink {
		target, err := os.Readlink(path)
		return answers.StateOf(content.Link(target)), "120000", []byte(target), err
	} else if !info.Mode().IsRegular() {
		return "", "", nil, errChanged(path, "")
	}
	isExecutable := info.Mode()&0o100 != 0
	if mode = "100644"; isExecutable {
		mode = "100755"
	}
	data, err = os.ReadFile(path)
	return answers.StateOf(content.File(content.RefOf(data), isExecutable)), mode, data, err
}

// isObject reports whether a blob of git's has a name.
func isObject(data []byte, name string) bool {
	hash := sha1.New() //nolint:gosec // It names git's objects.
	if len(name) == 2*sha256.Size {
		hash = sha256.New()
	}
	fmt.Fprintf(hash, "blob %d\x00%s", len(data), data)
	return fmt.Sprintf("%x", hash.Sum(nil)) == name
}

// compareSubmodule takes the path in the project of one that has answers.
func (q *question) compareSubmodule(name string) error {
	inner := &question{Place: q.Place, dir: q.home + "/" + name}
	if !inner.find("") {
		return nil
	}
	q.edited.submodules = append(q.edited.submodules, inner)
	if len(inner.edits().tracked) == 0 {
		return inner.unread
	}
	e := edit{name: q.stored(answers.Prefix) + name, letter: 'M', isSubmodule: true}
	if !inner.is(answers.IsDirty) || inner.unread != nil {
		return errors.Join(inner.unread, errChanged(e.name, ""))
	}
	if q.edited.tracked = append(q.edited.tracked, e); q.hasSetting(answers.IgnoresSubmodules) {
		return errSetting(answers.IgnoresSubmodules)
	}
	return nil
}

// checkConversions refuses a changed file that git would pass through a filter before it compares it.
func (q *question) checkConversions() error {
	var names []string
	for _, e := range q.edited.tracked {
		if e.letter == 'M' && !e.isSubmodule {
			names = append(names, e.name)
		}
	}
	fields, err := q.aboutPathsFromTop(names, "check-attr", "filter", "ident", "working-tree-encoding")
	for triple := range slices.Chunk(fields, 3) { // a path, an attribute and its value
		if len(triple) == 3 && triple[2] != "unspecified" && triple[2] != "unset" {
			return errChanged(triple[0], "what its attribute "+triple[1]+" makes of it")
		}
	}
	return err
}

// aboutPathsFromTop runs one of git's commands that read paths, and returns the fields that it prints. Their paths
// start at the project.
func (q *question) aboutPathsFromTop(names []string, words ...string) (fields []string, _ error) {
	if len(names) == 0 {
		return nil, nil
	}
	var input strings.Builder
	for _, name := range names {
		input.WriteString("./" + strings.TrimPrefix(name, q.stored(answers.Prefix)) + "\x00")
	}
	atHome := &question{Place: q.Place, dotGit: q.dotGit, home: q.home, dir: q.home, own: q.own}
	reply, err := atHome.in(0, func(r *repository) (Reply, error) {
		r.input = strings.NewReader(input.String())
		return r.run(slices.Insert(words, 1, "-z", "--stdin")...)
	})
	if reply.Code == 1 && reply.Messages == "" { // it has found none
		reply.Code = 0
	}
	reply, err = trust(reply, err)
	for field := range strings.SplitSeq(reply.Output, "\x00") {
		fields = append(fields, strings.TrimPrefix(field, "./"))
	}
	return fields, errors.Join(err, atHome.unread)
}

// checkUntracked refuses if the build has changed which of some paths, or of all, are untracked. The user's own rules
// may ignore a new file, so only one that a .gitignore of the project covers is sure not to count.
func (q *question) checkUntracked(paths []string) error {
	found, prefix := q.edits(), q.stored(answers.Prefix)
	ignored, err := q.aboutPathsFromTop(found.others, "check-ignore", "--no-index")
	if err != nil {
		return err
	}
	doubtful := map[string]bool{}
	for _, name := range found.others {
		doubtful[name] = true
	}
	for _, name := range ignored {
		delete(doubtful, prefix+name)
	}
	for line := range strings.SplitSeq(q.stored(porcelain), "\n") {
		if !strings.HasPrefix(line, "??") {
			continue
		}
		listed := nameInStatus(line)
		for name := range doubtful {
			if name == listed || strings.HasSuffix(listed, "/") && strings.HasPrefix(name, listed) {
				delete(doubtful, name)
			}
		}
		if inProject, isInside := strings.CutPrefix(listed, prefix); isInside && isGone(q.home+"/"+inProject) {
			doubtful[listed] = true
		}
	}
	for _, e := range found.tracked {
		if filepath.Base(e.name) == ".gitignore" {
			return errChanged(e.name, "which files are untracked now")
		}
	}
	names := slices.Sorted(maps.Keys(doubtful))
	if names, err = q.narrow(strings.Join(names, "\n"), paths, func(name string) string { return name }); err != nil {
		return err
	} else if len(names) > 0 {
		return errChanged(names[0], "whether git would list it as untracked; add it to the project's .gitignore")
	}
	for _, inner := range found.submodules {
		if err := errors.Join(inner.checkUntracked(nil), inner.unread); err != nil {
			return err
		}
	}
	return nil
}

// isGone looks in the directory above a path, since asking for its status would make the step depend on its size.
func isGone(path string) bool {
	path = filepath.Clean(path)
	entries, _ := os.ReadDir(filepath.Dir(path)) // it may be gone too
	return !slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == filepath.Base(path) })
}
