package ninja

// No log tells when the generator stops writing a file, or what a command wrote before it failed under ninja.
// This file puts such files in doubt by what has changed since, and doubts.go settles that.

import (
	"cmp"
	"os"
	"path"
	"slices"
	"strings"
	"unicode"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

// noteConfigured is called with a file of a separate build directory that an edge has found, and that none makes.
// It spares what FetchContent has unpacked, which no regeneration would bring back.
func (b *build) noteConfigured(id disk.ID) {
	name := b.relative(b.files.Path(id))
	if _, known := b.state.Named[name]; !known && len(b.generators) > 0 && b.files.Stat(id).Modified <= b.state.Configured && !b.isAdopted(id) &&
		!b.hasAbove(id, func(name string) bool { return strings.HasSuffix(name, "-src") }) {
		b.state.Named[name], b.state.Changed = b.asNamed(id), true
	}
}

func (b *build) asNamed(id disk.ID) state.Named {
	return state.Named{Written: max(b.files.Stat(id).Modified, disk.Born(b.files.Path(id))), Times: b.timesNamed(id)}
}

// doubtUnnamed follows a regeneration. It doubts the untouched files that the generator's sources name less often than they did.
// That the generator has not looked at one would tell nothing, since it also keeps what it has fetched or found out.
func (b *build) doubtUnnamed() {
	for name, was := range b.state.Named {
		id := b.locate(name)
		now := b.asNamed(id)
		if b.state.Named[name] = now; !b.files.Stat(id).IsRegular() {
			delete(b.state.Named, name)
		} else if now.Written == was.Written && now.Times < was.Times {
			b.state.Doubts[name] = state.Doubt{Modified: b.files.Stat(id).Modified}
		}
	}
}

// timesNamed counts a file's name in the paths and the text of the generator's sources, but for comments and the paths of
// sources of which it is no copy. "a.h.in" names "a.h" too.
func (b *build) timesNamed(id disk.ID) (times int) {
	if b.mentions == nil {
		b.findMentions()
	}
	for source, count := range b.mentions[b.files.Name(id)] {
		if source == disk.Root || b.files.Sign(source, disk.Bytes) == b.files.Sign(id, disk.Bytes) {
			times += count
		}
	}
	return times
}

func (b *build) findMentions() {
	b.mentions = map[string]map[disk.ID]int{}
	mention := func(word string, source disk.ID) {
		for name := path.Base(word); name != ""; name = name[:max(strings.LastIndexByte(name, '.'), 0)] {
			if b.mentions[name] == nil {
				b.mentions[name] = map[disk.ID]int{}
			}
			b.mentions[name][source]++
		}
	}
	for edge := range b.generators {
		sources, _ := b.runner.Inputs(edge, b.logs) // without its depfile it has just run
		for _, source := range sources {
			if !b.inProject(b.locate(source)) || !b.statOf(source).IsRegular() { // CMake reads some of its own modules only once
				continue
			}
			for word := range strings.FieldsFuncSeq(path.Base(source), endsPath) {
				mention(word, disk.Root)
			}
			text, _ := os.ReadFile(b.runner.Path(source)) // the generator has read it
			for line := range strings.Lines(string(text)) {
				line, _, _ = strings.Cut(line, "#")
				for word := range strings.FieldsFuncSeq(strings.ReplaceAll(line, "SOURCE_DIR}/", " "), endsPath) {
					mention(word, b.sourceAt(path.Dir(source), word))
				}
			}
		}
	}
}

// sourceAt returns the source to which a word leads from dir, or the root.
func (b *build) sourceAt(dir, word string) disk.ID {
	if path.IsAbs(word) || !strings.Contains(word, ".") || !disk.StatOf(b.runner.Path(path.Join(dir, word))).IsRegular() || b.isScratch(b.locate(dir)) {
		return disk.Root
	}
	return b.locate(path.Join(dir, word))
}

func endsPath(r rune) bool {
	return !unicode.IsLetter(r) && !unicode.IsDigit(r) && !strings.ContainsRune("._+-/", r)
}

// doubtNamesakes finds where a command may have written a file before it was mended: an edge has read
// an untracked file among the sources, in place of one with that name which an edge before it has just begun to write.
func (b *build) doubtNamesakes() {
	if len(b.firstWritten) == 0 {
		return
	}
	since := min(cmp.Or(disk.Born(b.runner.Path(b.options.File)), b.before.manifest), b.before.manifest)
	isNew := func(id disk.ID) bool { // its last change stands in for a birth that is not kept
		born := cmp.Or(disk.Born(b.files.Path(id)), b.files.Stat(id).Modified)
		return since < born && born < b.before.opened
	}
	for _, t := range b.tasks {
		if t.record == nil || t.how == upToDate {
			continue
		}
		for _, look := range t.record.Found {
			old := look.File
			wasMoved := func(id disk.ID) bool {
				return !hasFound(t, id) && slices.ContainsFunc(b.makersOf(id), func(m *task) bool {
					return m.Edge != nil && b.dependsOn(t, m) && !hasFound(m, old) && b.files.Stat(old).Modified <= max(b.newestInput(m), b.state.Manifest)
				})
			}
			if written := b.firstWritten[b.files.Name(old)]; len(written) > 0 && b.inProject(old) && !b.isScratch(old) && b.files.Stat(old).IsRegular() &&
				isNew(old) && b.isStray(old) && !b.isCache(old) && slices.ContainsFunc(written, wasMoved) && !b.isTracked(old) {
				b.doubt(old)
			}
		}
	}
}

func hasFound(t *task, id disk.ID) bool {
	return t.record != nil && slices.ContainsFunc(t.record.Found, func(look state.Look) bool { return look.File == id })
}

// noteFirstWrites precedes the commit of a run on this machine.
func (a *attempt) noteFirstWrites(r *state.Record) {
	for _, w := range r.Wrote {
		if name := a.files.Name(w.File); a.task.job == nil && w.Before == disk.Absent && a.task.record.Write(w.File) == nil && a.files.Stat(w.File).IsRegular() {
			a.firstWritten[name] = append(a.firstWritten[name], w.File)
		}
	}
}
