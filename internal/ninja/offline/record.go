package offline

// This file lets "quarry init" record in which order the files near a makefile were written. A generated file that a
// release comes with looks the same to a step as an outdated one, and only the user's disk tells them apart.

import (
	"cmp"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/skim"
	"github.com/quarrylabs/quarry/internal/step"
)

const (
	// RecordVariable of the generator has an entry for each file, oldest first. Commas join those with one time.
	RecordVariable = "QUARRY_SOURCE_ORDER"
	// RecordFile has that text among the parts, so that only the steps that use it depend on it.
	RecordFile = "order.txt"

	// mostNeighbours keeps a recipe small. It limits the files that are recorded though no rule names them.
	mostNeighbours = 500
	keyLength      = 10
)

// An entry is the key of a file's path in the project, and then that of its last name and bytes.
func pathKey(name, project string) string { return Key(strings.TrimPrefix(name, project))[:keyLength] }
func bytesKey(name string) string         { return markOf(name, []string{name})[:keyLength] }

// Record returns the value of RecordVariable for a project in an absolute directory. Makefiles only choose the files.
// One that is left out is tested under both orders, like any other source. So are objects and libraries,
// unless withProducts is set.
func Record(project string, withProducts bool) (_ string, hasMakefile bool) {
	times, chosen, dirs := map[string]int64{}, map[string]bool{}, map[string]bool{}
	var files []string
	isLeftOut := func(name string) bool { return !withProducts && isCompiled(name) }
	_ = filepath.WalkDir(project, func(name string, entry fs.DirEntry, err error) error { // a build reports any error
		if err != nil || entry.IsDir() && entry.Name() == ".git" {
			return fs.SkipDir
		} else if !entry.Type().IsRegular() {
			return nil
		}
		files, hasMakefile = append(files, name), hasMakefile || skim.IsMakefile(name)
		for target, sources := range skim.Generated(name, project) {
			if info := lookAt(target); info != nil && info.Mode().IsRegular() && len(sources) > 0 && !isLeftOut(target) {
				dirs[filepath.Dir(name)] = true
				for _, file := range append(sources, target) {
					chosen[file] = true
				}
			}
		}
		return nil
	})
	isNear := func(name string) bool {
		return slices.ContainsFunc(slices.Collect(maps.Keys(dirs)), func(dir string) bool { return step.Within(name, dir) })
	}
	files = slices.DeleteFunc(files, func(name string) bool { return isLeftOut(name) || !isNear(name) })
	slices.SortStableFunc(files, func(a, b string) int { return strings.Count(a, "/") - strings.Count(b, "/") })
	for _, name := range slices.AppendSeq(files[:min(len(files), mostNeighbours)], maps.Keys(chosen)) {
		if info, err := os.Stat(name); err == nil && info.Mode().IsRegular() {
			times[name] = info.ModTime().UnixNano()
		}
	}
	files = slices.SortedFunc(maps.Keys(times), func(a, b string) int {
		return cmp.Or(cmp.Compare(times[a], times[b]), cmp.Compare(a, b))
	})
	var text strings.Builder
	for i, name := range files {
		if i > 0 && times[files[i-1]] == times[name] {
			text.WriteString(",")
		} else if i > 0 {
			text.WriteString(" ")
		}
		text.WriteString(pathKey(name, project) + bytesKey(name))
	}
	return text.String(), hasMakefile
}

// HasChangedProgram reports whether a program in a record has other bytes by now. Only the disk can then tell whether
// it was patched, or is outdated.
func HasChangedProgram(project, text string) (found bool) {
	entries := parseRecord(text).entries
	_ = filepath.WalkDir(project, func(name string, entry fs.DirEntry, err error) error { // a build reports any error
		if err != nil || entry.IsDir() && entry.Name() == ".git" {
			return fs.SkipDir
		}
		e, isRecorded := entries[pathKey(name, project)]
		found = found || isRecorded && entry.Type().IsRegular() && isProgram(name) && e.bytes != bytesKey(name)
		return nil
	})
	return found
}

// writeRecord hands the generator's on.
func writeRecord(parts string) error {
	if text := os.Getenv(RecordVariable); text != "" {
		return os.WriteFile(filepath.Join(parts, RecordFile), []byte(text), 0o666)
	}
	return nil
}

// The ranks of a record count from 1. These are the other answers of rankOf.
const unrecorded, edited = 0, -1

// A record is that text in a step.
type record struct {
	entries   map[string]recorded // by the key of the path
	copies    map[string]int64    // the ranks by the key of the bytes, unless two differ
	found     map[Path]int64
	originals string // as of the trial
}

type recorded struct {
	bytes string
	rank  int64
}

// readRecord does not make the step depend on it. The first use of an entry does.
func readRecord(originals string) record {
	text, _ := readUnseen(PartsDir + "/" + RecordFile) // without one nothing is known
	r := parseRecord(cmp.Or(string(text), os.Getenv(RecordVariable)))
	r.originals = originals
	return r
}

func parseRecord(text string) record {
	r := record{entries: map[string]recorded{}, copies: map[string]int64{}, found: map[Path]int64{}}
	for i, tie := range strings.Fields(text) {
		for entry := range strings.SplitSeq(tie, ",") {
			if len(entry) != 2*keyLength {
				continue
			}
			e := recorded{entry[keyLength:], int64(i + 1)}
			r.entries[entry[:keyLength]] = e
			if other, exists := r.copies[e.bytes]; exists && other != e.rank {
				e.rank = unrecorded
			}
			r.copies[e.bytes] = e.rank
		}
	}
	return r
}

// rankOf takes a source. Outside the project that is a copy, which has kept its time.
func (r record) rankOf(path Path) int64 {
	rank, isFound := r.found[path]
	if isFound || len(r.entries) == 0 {
		return rank
	}
	name := string(path)
	keyOfOriginal := func() string {
		if original := moved(name, r.originals); lookAt(original) != nil {
			return bytesKey(original)
		}
		return bytesKey(name)
	}
	if !step.Within(name, ProjectDir) {
		rank = r.copies[keyOfOriginal()]
	} else if e, exists := r.entries[pathKey(name, ProjectDir)]; exists && e.bytes == keyOfOriginal() {
		rank = e.rank
	} else if exists {
		rank = edited
	}
	if r.found[path] = rank; rank != unrecorded {
		_, _ = os.ReadFile(PartsDir + "/" + RecordFile) // the builder sees the look, whatever it finds
	}
	return rank
}
