package ninja

// An edge is free of doubt if its record holds: the command is the same, each look would find in a clean build what it
// found, and each file that it wrote is as it left it. Files that later edges have changed count as they were before.

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/state"
	"github.com/quarrylabs/quarry/internal/ninja/verdict"
)

var gitReference = lazy.Regexp(`/\.git/((worktrees/[^/]+/)?HEAD$|refs/(heads|tags)/)`)

// A doubt is the gravest reason for which a record does not hold.
type doubt struct {
	level verdict.Doubt
	cause string
	file  disk.ID // the old one that the edge uses, if that is the cause
}

func slight(cause string) doubt { return doubt{level: verdict.Slight, cause: cause} }

func (d *doubt) raise(other doubt) {
	if other.level > d.level {
		*d = other
	}
}

func (b *build) usesOld(level verdict.Doubt, id disk.ID) doubt {
	if level == verdict.Leftover && b.isGone(id) {
		level = verdict.Changed
	}
	return doubt{level, "it uses " + b.files.Path(id) + ", which a clean build would not have there", id}
}

// doubtOf judges a task's record. Once the task has had its turn, only what edges have done since counts.
func (b *build) doubtOf(t *task) (d doubt) {
	r := t.record
	switch {
	case r == nil:
		return slight("it has no record")
	case r.Command == 0:
		d = slight("it has no record of a clean run")
	case t.turn > 0:
	case r.Command != b.hashCommand(t, r):
		d = slight("its command or its environment has changed")
	case b.options.Submit.Check && b.jobOf(t) != nil:
		d = slight("--check tests it")
	}
	for name, signature := range r.Settings {
		if t.turn == 0 && disk.SignSetting(name) != signature {
			d.raise(slight(name + " has changed"))
		}
	}
	d.raise(b.doubtOfLooks(t, r, t.turn > 0))
	for _, w := range r.Wrote {
		if d.level < verdict.Changed {
			d.raise(b.doubtOfWrite(t, w))
		}
	}
	return d
}

func (b *build) doubtOfLooks(t *task, r *state.Record, onlyMade bool) (d doubt) {
	passes := func(id disk.ID) bool {
		return d.level == verdict.Changed ||
			onlyMade && (len(b.makersOf(id)) == 0 && !b.written[id] || b.isChangedLater(t, id))
	}
	for _, look := range r.Found {
		switch id := look.File; {
		case passes(id):
		case r.Remote && look.Sight == disk.Bytes && b.makersOf(id) == nil && b.files.Sign(id, disk.Bytes) == look.Signature:
		case look.Sight != disk.Listed && (!r.Remote || !b.files.Stat(id).IsDir()) && b.isLeftover(t, id):
			d.raise(b.usesOld(verdict.Leftover, id))
		case !b.lookHolds(t, r, look):
			d.raise(b.changeOf(t, id, look.Sight))
		}
	}
	for _, id := range r.Missed {
		if !passes(id) && (b.files.Stat(id).Exists() && !b.isOld(t, id) && !b.isBookkeeping(id) ||
			b.files.Stat(b.files.Parent(id)).IsLink() && !b.isOld(t, b.files.Parent(id))) {
			d.raise(b.changeOf(t, id, disk.Bytes))
		}
	}
	return d
}

func (b *build) isBookkeeping(id disk.ID) bool { return slices.Contains(bookkeeping, b.files.Name(id)) }

func (b *build) lookHolds(t *task, r *state.Record, look state.Look) bool {
	id := look.File
	if look.Sight == disk.Listed {
		names, _ := disk.ReadNames(b.files.Path(id)) // its own look tells if it has gone
		return b.signNames(t, id, names) == look.Signature
	}
	now := b.files.Sign(id, look.Sight)
	if now == look.Signature {
		return look.Sight != disk.Bytes || r.Remote || !b.isDated(id) ||
			slices.Contains(r.Found, b.lookAt(id, disk.Dated))
	}
	// A directory gets the clock's time from a new entry.
	isBusy := b.files.Stat(id).IsDir() &&
		(look.Sight == disk.Dated && b.written[id] || look.Sight == disk.Backdated && now == disk.Absent)
	return isBusy || b.isChangedLater(t, id) && !b.isSource(id)
}

func (b *build) lookAt(id disk.ID, sight disk.Sight) state.Look {
	return state.Look{File: id, Sight: sight, Signature: b.files.Sign(id, sight)}
}

// changeOf says how grave it is that a look no longer holds. The machine's files and the user's settings change all the
// time, as do files' times. Nor does a change count from before ninja ran the edge, or the user touched its output.
func (b *build) changeOf(t *task, id disk.ID, sight disk.Sight) doubt {
	name := b.files.Path(id)
	d := slight(name + " has changed")
	if t.Edge == nil || sight != disk.Bytes && sight != disk.Listed && b.files.Stat(id).Exists() ||
		b.isSurroundings(id) {
		return d
	}
	// Its own run may have done that, to files whose names no try could foretell.
	if (t.always || !t.began.IsZero()) && b.isScratch(id) && b.state.Generator.Write(id) == nil &&
		!slices.ContainsFunc(b.makersOf(id), func(m *task) bool { return m != t }) {
		return d
	}
	for !b.files.Stat(id).Exists() {
		id = b.files.Parent(id)
	}
	ran := max(b.statOf(t.name).Modified, b.logs.Started(t.name).UnixNano())
	if ran <= t.record.Committed || b.files.Stat(id).Changed >= ran {
		d.level = verdict.Changed
	}
	return d
}

// isSurroundings reports whether a file is the system's, a setting, a cache or part of a repository, and so no source.
// The checkout's own HEAD, branches and tags are sources, since versions come from them.
func (b *build) isSurroundings(id disk.ID) bool {
	if b.isCache(id) || !b.inProject(id) && !b.files.Within(id, b.checkout) &&
		(b.layout.IsSurroundings(b.files.Path(id)) || isShared(b.files.Path(id))) {
		return true
	}
	for file := id; id != disk.Root; id = b.files.Parent(id) {
		if b.files.Stat(b.files.Child(id, "HEAD")).IsRegular() && b.files.Stat(b.files.Child(id, "objects")).IsDir() {
			isWorktree := b.files.Stat(b.files.Child(b.checkout, ".git")).IsRegular() // its repository is elsewhere
			return b.isScratch(id) || !b.files.Within(id, b.checkout) && !isWorktree ||
				!gitReference().MatchString(b.files.Path(file))
		}
	}
	return false
}

func (b *build) doubtOfWrite(t *task, w state.Write) doubt {
	id := w.File
	if b.writeHolds(t, w) {
		if w.Before != disk.Absent && b.isLeftover(t, id) {
			return b.usesOld(verdict.Leftover, id)
		}
		return doubt{}
	}
	switch {
	case b.isEditedOutput(t, id):
		return doubt{level: verdict.Changed, cause: b.files.Path(id) + " is not as it left it"}
	case w.Before != disk.Absent && b.isSource(id) && b.files.Stat(id).Exists() && !b.isUnedited(t, id):
		return b.changeOf(t, id, disk.Bytes) // it is an input too
	}
	return slight(b.files.Path(id) + " is not as it left it")
}

func (b *build) isEditedOutput(t *task, id disk.ID) bool {
	return t.declares(id) && b.isScratch(id) && b.files.Stat(id).Exists() && !b.isUnedited(t, id)
}

// writeHolds reports whether a file is as t left it, or as an edge that need not come before t has left it since.
func (b *build) writeHolds(t *task, w state.Write) bool {
	now := b.files.Sign(w.File, disk.Bytes)
	return now == w.After || w.After == disk.Absent && t.declares(w.File) ||
		slices.ContainsFunc(b.makersOf(w.File), func(m *task) bool {
			theirs := m.record.Write(w.File)
			return theirs != nil && theirs.After == now && m != t &&
				(m.Edge != nil || m.foreign && theirs.Before != disk.Absent) && !b.dependsOn(t, m)
		})
}

// isChangedLater reports whether a file is as an edge that needs t has changed it.
func (b *build) isChangedLater(t *task, id disk.ID) bool {
	return slices.ContainsFunc(b.makersOf(id), func(m *task) bool {
		w := m.record.Write(id)
		return w != nil && w.Before != disk.Absent && m != t && m.Edge != nil && b.comesLater(m, t) &&
			w.After == b.files.Sign(id, disk.Bytes)
	})
}

// isSpoilt reports whether a file that t finds in a clean build still has a change by t itself, a later edge or one
// that is gone. Nobody has it as it was before, so no try can stand for a clean build.
func (b *build) isSpoilt(t *task, id disk.ID) bool {
	makers := b.makersOf(id)
	if len(makers) == 0 || b.isSource(id) || b.isOld(t, id) {
		return false
	}
	now := b.files.Sign(id, disk.Bytes)
	changed, renewed := false, false
	for _, m := range makers {
		if w := m.record.Write(id); w != nil && w.After == now {
			renewed = renewed || b.dependsOn(t, m) && !b.isMarked(id)
			changed = changed || w.Before != disk.Absent && (w.Before != now || b.isMarked(id)) &&
				(m == t || b.comesLater(m, t) && (m.Edge == nil || !m.record.Keeps))
		}
	}
	return changed && !renewed && (now != disk.Absent || b.isMadeFor(t, id))
}

// isMadeFor reports whether the generator or an edge before t makes a file.
func (b *build) isMadeFor(t *task, id disk.ID) bool {
	return b.state.Generator.Write(id) != nil ||
		slices.ContainsFunc(b.makersOf(id), func(m *task) bool { return b.dependsOn(t, m) && m.leaves(id) })
}

// findSpoilt returns why a record cannot stand for a clean build, or "".
func (b *build) findSpoilt(t *task, r *state.Record) (reason string) {
	t.spoilt = disk.Root
	visit := func(id *disk.ID) {
		if reason == "" && b.isSpoilt(t, *id) {
			reason, t.spoilt = "it needs "+b.files.Path(*id)+" as it was before an edge changed it", *id
		}
	}
	r.Files(visit)
	for _, look := range r.Found {
		for i := 0; look.Sight == disk.Listed && i < len(b.tidied[look.File]); i++ {
			visit(&b.tidied[look.File][i])
		}
	}
	return reason
}

// isDated reports whether an edge has chosen a file's time.
func (b *build) isDated(id disk.ID) bool {
	return slices.ContainsFunc(b.makersOf(id), func(m *task) bool {
		return m.record.Write(id) != nil && m.record.Write(id).Dated
	})
}

// signNames returns the signature of the names that t can count on finding in a directory in a clean build.
func (b *build) signNames(t *task, dir disk.ID, names []string) disk.Signature {
	tidied := b.tidiedAfter(t, dir)
	for id := range tidied {
		names = append(slices.Clip(names), b.files.Name(id))
	}
	if len(tidied) > 0 {
		names = slices.Compact(slices.Sorted(slices.Values(names)))
	}
	var text []byte
	var regular map[string]bool
	if !b.inProject(dir) { // Python lists thousands of the system's files, and nothing else asks about them
		regular = disk.RegularFiles(b.files.Path(dir))
	}
	for _, name := range names {
		id := b.files.Child(dir, name)
		makers := b.makersOf(id)
		leftIt := func(m *task) bool { return m == t && t.creates(id) || b.made(m, id) }
		unordered := slices.ContainsFunc(makers, leftIt) &&
			!slices.ContainsFunc(makers, func(m *task) bool { return b.dependsOn(t, m) })
		if unordered || name == ".git" || slices.Contains(cacheNames, name) || b.isOld(t, id) ||
			t.Edge != nil && b.isTransient(t, id) {
			continue
		}
		kind := uint32(unix.S_IFREG)
		if !regular[name] {
			kind = cmp.Or(b.files.Stat(id).Mode&unix.S_IFMT, tidied[id])
		}
		if kind != 0 {
			text = binary.AppendUvarint(append(append(text, name...), 0), uint64(kind))
		}
	}
	return disk.Signature(xxhash.Sum64(text))
}

// tidiedAfter returns the kind of each file that t finds in a directory, and that it or a later task has removed.
func (b *build) tidiedAfter(t *task, dir disk.ID) map[disk.ID]uint32 {
	kinds := map[disk.ID]uint32{}
	for _, id := range b.tidied[dir] {
		for _, m := range b.makersOf(id) {
			w := m.record.Write(id)
			if w != nil && w.Kind != 0 && !b.files.Stat(id).Exists() &&
				(m == t || b.dependsOn(m, t) && b.isMadeFor(t, id)) {
				kinds[id] = uint32(w.Kind)
			}
		}
	}
	return kinds
}
