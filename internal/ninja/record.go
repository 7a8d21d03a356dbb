package ninja

// This file turns what a command was seen to do, on the user's disk or in a view, into a record.

import (
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/ninja/logs"
	"github.com/quarrylabs/quarry/internal/ninja/predict"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

func (b *build) newRecord(t *task, o *local.Observation) *state.Record {
	// One driver that starts another is a wrapper, and may read any variable. So may a plug-in or a specs file.
	drivers := slices.DeleteFunc(slices.Clone(o.Programs), func(name string) bool { return !command.IsDriver(name) })
	r := &state.Record{Compiles: len(slices.Compact(drivers)) == 1 && b.isPlain(t) && onlyCompiles(o.Programs) &&
		b.machine.Objection == nil && !strings.Contains(t.command(), "plugin=") &&
		!strings.Contains(t.command(), "specs")}
	if r.Command = b.hashCommand(t, r); t.lasting {
		r.Here = t.here
	}
	return r
}

// identify returns what became of each file.
func (b *build) identify(o *local.Observation) map[disk.ID]*local.Seen {
	files := make(map[disk.ID]*local.Seen, len(o.Files))
	var read []disk.ID
	for path, seen := range o.Files {
		id := b.files.Below(disk.Root, path)
		if files[id] = seen; seen.Opened {
			read = append(read, id)
		}
	}
	b.files.Hash(read)
	return files
}

// recordLooks fills in what a command found and missed, but for the files in r.Wrote.
func (b *build) recordLooks(t *task, r *state.Record, o *local.Observation) {
	// A generated file's time differs in every clean build, so as a rule only its bytes count. But
	// Clang notes it in a precompiled header or a module, and refuses that once the time has changed.
	keepsTimes := slices.ContainsFunc(o.Programs, func(program string) bool {
		return command.ToolName(program) == "clang"
	})
	isScript := t.Edge != nil && !onlyCompiles(o.Programs)
	r.Settings = o.Settings
	files := b.identify(o)
	for id, seen := range files {
		parent := files[b.files.Parent(id)]
		switch {
		case r.Write(id) != nil || t.Edge != nil && seen.Opened && b.isTransient(t, id) || b.isBookkeeping(id):
		case seen.Changed && seen.Asked && !seen.First.Exists() && !b.files.Stat(id).Exists() &&
			t.Edge != nil && b.isProduct(t, id) && parent != nil && parent.First.Exists():
			// It came and went, as a lock does.
			r.Missed = append(r.Missed, id)
		case seen.Changed && (!seen.First.Exists() || !seen.Consulted): // it is no product, and was only written
		case seen.First.Exists():
			b.recordLook(t, r, id, seen, keepsTimes, isScript)
		case parent == nil || !parent.Changed || parent.First.Exists() || r.Write(b.files.Parent(id)) != nil:
			r.Missed = append(r.Missed, id)
		}
	}
}

func (b *build) recordLook(t *task, r *state.Record, id disk.ID, seen *local.Seen, keepsTimes, isScript bool) {
	first, now := seen.First, b.files.Stat(id)
	if first.IsDir() || first.Links != now.Links || now.Links > 1 { // a new name or a new entry changes these
		first.Links, first.Changed = now.Links, now.Changed
	}
	if first.IsDir() {
		first.Size, first.Modified, first.Inode = now.Size, now.Modified, now.Inode
		first.User, first.Group = now.User, now.Group
	}
	var sights []disk.Sight
	switch made := len(b.makersOf(id)) > 0 && !b.isSource(id) || b.isScratch(id); {
	case made:
		if sights = append(sights, disk.Bytes); (keepsTimes || b.isDated(id)) && !first.IsDir() {
			sights = append(sights, disk.Dated)
		}
		if isScript && !seen.Opened && first.IsRegular() {
			sights[0] = disk.Glanced
		}
		if isScript && seen.Timed {
			if sights = append(sights, disk.Owned); !first.IsRegular() {
				sights = append(sights, disk.Backdated)
			}
		}
	case isScript && first.IsDir() && seen.Timed && b.hasOwnTime(id):
		sights = append(sights, disk.Dated)
	case first.IsLink() && !seen.Timed && !seen.Opened: // only its target was used
		sights = append(sights, disk.Bytes)
	case !seen.Opened && !seen.Changed:
		sights = append(sights, disk.Examined)
	case t.Edge != nil && (b.inProject(id) || !b.layout.IsSurroundings(b.files.Path(id))):
		sights = append(sights, disk.Bytes, disk.Opened) // other bytes are graver than another time
	default:
		sights = append(sights, disk.Opened)
	}
	for _, sight := range sights {
		look := b.lookAt(id, sight)
		if first != now {
			look.Signature = disk.Unknown
		}
		r.Found = append(r.Found, look)
	}
}

// signListings must follow the commit, since a task's own files are no part of a listing.
func (b *build) signListings(t *task, r *state.Record, o *local.Observation) {
	for path, seen := range o.Files {
		id := b.files.Below(disk.Root, path)
		// What was in a directory that it removed makes no difference.
		if seen.Names != nil && (b.inProject(id) || !seen.Changed) && !b.isToolsOwn(id) &&
			b.files.Stat(id).IsDir() && (!seen.Removed || !seen.First.IsDir()) {
			signature := b.signNames(t, id, seen.Names)
			r.Found = append(r.Found, state.Look{File: id, Sight: disk.Listed, Signature: signature})
		}
	}
}

// newWrite returns a write but for its After. found is the signature of what the command found there.
func (b *build) newWrite(t *task, id disk.ID, seen *local.Seen, found disk.Signature) state.Write {
	w := state.Write{File: id, Before: found}
	blind := seen == nil || !seen.First.Exists() || seen.Replaced && !seen.Consulted
	if blind && (t.declares(id) || t.creates(id) || b.isScratch(id)) && !b.isMadeFor(t, id) {
		w.Before = disk.Absent
	} else if last := t.record.Write(id); last != nil && last.After == found && last.Before != disk.Absent {
		w.Before = last.Before
	}
	return w
}

// endWrite fills in what a command that began at the given time has left.
func endWrite(w *state.Write, found, left disk.Stat, signature disk.Signature, began time.Time) {
	w.After = signature
	w.Dated = left.IsRegular() && left.Modified != found.Modified &&
		(left.Modified < began.Add(-logs.ClockTick).UnixNano() || left.Modified > time.Now().UnixNano())
	if !left.Exists() && w.Before != disk.Absent {
		w.Kind = uint16(found.Mode & unix.S_IFMT)
	}
}

// recordRun returns the record of a plain command that was observed on the disk. It is in doubt if that read its old
// files.
func (b *build) recordRun(t *task, o *local.Observation, run local.Run, old []disk.ID) *state.Record {
	r, files := b.newRecord(t, o), b.identify(o)
	for id, seen := range files {
		now := b.files.Stat(id)
		own := slices.Contains(old, id) && seen.First.Exists() && !seen.First.IsDir()
		if own && (seen.Consulted || !seen.Replaced) && !command.ExtractsSymbols(t.command()) {
			r.Command = 0
		}
		// An output that was there may have made the command leave it alone, as under "cp -n".
		heeded := t.declares(id) && seen.First.Exists() && !seen.First.IsDir() && !command.ExtractsSymbols(t.command())
		if !own && !heeded && (!seen.Changed || seen.First == now || seen.First.IsDir() && now.IsDir()) ||
			!b.isProduct(t, id) {
			continue
		}
		if seen.First.IsRegular() && !seen.Removed && (!b.hasNewMode(now) || command.HandlesFiles(t.command())) {
			// Its mode may be the old file's.
			r.Command = 0
		}
		w := state.Write{File: id}
		if !own && seen.First.Exists() {
			if w = b.newWrite(t, id, seen, disk.Unknown); !now.Exists() {
				w.Before = disk.Unknown
			}
		}
		endWrite(&w, seen.First, now, b.files.Sign(id, disk.Bytes), run.Began)
		r.Wrote = append(r.Wrote, w)
	}
	b.addDeclared(t, r)
	b.recordLooks(t, r, o)
	if r.Unverified = o.Unsure; o.Unsure == "" {
		r.Unverified = b.findSpoilt(t, r)
	}
	return r
}

// addDeclared adds the outputs that a command was not seen to write, as they are, and sorts the writes.
func (b *build) addDeclared(t *task, r *state.Record) {
	r.SortWrites()
	var more []state.Write
	for _, id := range t.outputs {
		if r.Write(id) == nil {
			w := state.Write{File: id, After: b.files.Sign(id, disk.Bytes)}
			if !b.isScratch(id) && !b.made(t, id) && !t.ranHere {
				w.Before = w.After
			}
			more = append(more, w)
		}
	}
	r.Wrote = append(r.Wrote, more...)
	r.SortWrites()
}

// hasOwnTime reports whether a directory would keep its time through a clean build, and whatever else runs on this
// machine. Bash asks about $OLDPWD as it starts, whatever its work is.
func (b *build) hasOwnTime(dir disk.ID) bool {
	if dir == b.files.Resolve(disk.Root, os.Getenv("OLDPWD"), true, nil) && !b.inProject(dir) {
		return false
	}
	return !b.written[dir] && !b.isScratch(dir) && !b.files.Within(b.dir, dir) && !isShared(b.files.Path(dir))
}

// onlyCompiles reports whether programs are a compiler and its helpers, which ask about a directory only to learn that
// it is one.
func onlyCompiles(programs []string) bool {
	return slices.ContainsFunc(programs, command.IsDriver) &&
		!slices.ContainsFunc(programs, func(program string) bool { return !predict.IsHelper(program) })
}
