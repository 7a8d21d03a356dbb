package ninja

// This file says what the generator has looked at, whether it lists that or not, and what has changed since.

import (
	"cmp"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/layout"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

var (
	// editorsFile matches what comes and goes with an ordinary edit.
	editorsFile = lazy.Regexp(`~$|^\..*\.sw[a-p]$|^#.*#$|^\.#`)
	// compiledFile matches what a generator asks about to learn that it is there.
	compiledFile = lazy.Regexp(`\.([ch](c|h|pp|xx)?|[sS])$`)
	// asksForStatus matches the ways in which a Meson project may learn the size or the time of a file.
	asksForStatus = lazy.Regexp(`\.size\s*\(|run_command|postconf|(?s:configure_file.*command\s*:)`)
	// askedUnbidden matches what CMake, Meson and git look for in every project.
	askedUnbidden = lazy.Regexp(
		`/(CMakeCache\.txt|PreLoad\.cmake|Platform|meson[._]options(\.txt)?|subprojects|\.git(/.*|[a-z]+))$`)
)

// A change is one to a file that the generator looks at.
type change struct {
	file disk.ID
	// sure says that a source has other bytes, or has come or gone. Any other change may well make no difference.
	sure bool
	// indirect says that it can only reach a setting that the project computes, as a new size or git's index can.
	indirect bool
}

// concernsGenerator reports whether a file would be there for the generator of a fresh build directory, or else is one
// that its try has been given.
func (b *build) concernsGenerator(id disk.ID) bool {
	if id == b.dir && b.layout.Separate || b.isNote(id) || b.isBookkeeping(id) {
		return false
	}
	return !slices.ContainsFunc(b.makersOf(id), func(m *task) bool {
		return m.creates(id) && (!b.files.Stat(id).Exists() || b.made(m, id))
	})
}

// recordGeneratorLooks adds what an attempt saw to a record that has its writes.
func (b *build) recordGeneratorLooks(r *state.Record, made *configuration) {
	o := made.seen
	files := maps.Clone(b.identify(o))
	for name := range made.job.Files { // it has not seen the user's
		delete(files, b.files.Below(disk.Root, name))
	}
	// Meson asks for the status of every source, only to learn that it is there.
	isMesonsOwn := sync.OnceValue(func() bool {
		for name := range o.Files {
			if path.Base(name) == "meson.build" && asksForStatus().MatchString(readText(name)) {
				return false
			}
		}
		return o.Files[b.pathOf("meson-private")] != nil
	})
	for id, seen := range files {
		if !b.concernsGenerator(id) || b.isScratch(id) && (!seen.Opened || !seen.First.IsRegular() || seen.Changed) ||
			seen.Changed && (!seen.First.Exists() || !seen.Consulted) {
			continue
		}
		sights := []disk.Sight{disk.Kind}
		switch {
		case !seen.First.Exists():
			r.Missed, sights = append(r.Missed, id), nil
		case seen.First.IsDir():
			if seen.Names != nil {
				b.recordNames(r, id, seen.Names)
			}
		case seen.Opened || seen.First.IsLink():
			sights = []disk.Sight{disk.Content, disk.Bytes}
		case !compiledFile().MatchString(b.files.Name(id)) || seen.Timed && !isMesonsOwn():
			sights = append(sights, disk.Examined)
		}
		for _, sight := range sights {
			look := b.lookAt(id, sight)
			if now := b.files.Stat(id); !now.Exists() || sight != disk.Kind && seen.First.Changed != now.Changed {
				look.Signature = disk.Unknown
			}
			r.Found = append(r.Found, look)
		}
	}
}

// recordNames gives each entry of a directory a look of its own, so that a change can be named.
func (b *build) recordNames(r *state.Record, dir disk.ID, names []string) {
	look := state.Look{File: dir, Sight: disk.Listed}
	if b.isSystemDir(dir) {
		look.Signature, names = signText(strings.Join(names, "/")), nil
	}
	r.Found = append(r.Found, look)
	for _, name := range names {
		if id := b.files.Child(dir, name); b.concernsGenerator(id) {
			r.Found = append(r.Found, b.lookAt(id, disk.Kind))
		}
	}
}

// isSystemDir reports whether the entries of a directory are too many for a look each.
func (b *build) isSystemDir(dir disk.ID) bool {
	return isShared(b.files.Path(dir)) || !b.inProject(dir) && !b.files.Within(dir, b.checkout) && b.isSurroundings(dir)
}

// keepGeneratorLooks gives the record of a try that did not end all else that the generator is known to look at.
func (b *build) keepGeneratorLooks(r, old *state.Record) {
	var looks []state.Look
	for _, name := range b.generatorInputs() {
		b.files.Resolve(b.dir, name, true, func(id disk.ID) {
			looks = append(looks, state.Look{File: id, Sight: disk.Content})
		})
	}
	if old != nil {
		looks = append(looks, old.Found...)
	}
	known := map[disk.ID]bool{}
	for _, look := range looks {
		id := look.File
		if stat := b.files.Stat(id); look.Sight == disk.Content && !known[id] && stat.Exists() && !stat.IsDir() &&
			!b.isScratch(id) && b.concernsGenerator(id) {
			known[id], r.Found = true, append(r.Found, b.lookAt(id, disk.Content))
		}
	}
}

// changesTo returns the looks of the generator's record that no longer hold.
func (b *build) changesTo(r *state.Record) (changes []change) {
	add := func(id disk.ID, sure bool) {
		if b.concernsGenerator(id) && (!b.parents[id] || !b.files.Stat(id).IsDir()) {
			changes = append(changes, change{file: id, sure: sure && b.isUsersFile(id)})
		}
	}
	found := make(map[disk.ID]bool, len(r.Found))
	for _, look := range r.Found {
		if found[look.File] = true; look.Sight != disk.Listed && look != b.lookAt(look.File, look.Sight) {
			add(look.File, look.Sight == disk.Content || look.Sight == disk.Kind)
		}
	}
	for _, look := range r.Found {
		if look.Sight != disk.Listed {
			continue
		}
		names, _ := disk.ReadNames(b.files.Path(look.File)) // its own look tells if it has gone
		if look.Signature != disk.Absent {
			if look.Signature != signText(strings.Join(names, "/")) {
				add(look.File, false)
			}
			continue
		}
		for _, name := range names {
			if id := b.files.Child(look.File, name); !found[id] {
				add(id, true)
			}
		}
	}
	for _, id := range r.Missed {
		if b.files.Stat(id).Exists() {
			add(id, true)
		}
	}
	return changes
}

func (b *build) isUsersFile(id disk.ID) bool {
	return !b.isSurroundings(id) && !editorsFile().MatchString(b.files.Name(id))
}

// changesSince returns what has changed after a time, of all that any replay so far has looked at.
func (s *settling) changesSince(since int64) []change {
	looks, own := new(state.Record), map[disk.ID]bool{}
	for _, made := range s.replays {
		s.recordGeneratorLooks(looks, made)
		for id := range made.staged {
			own[id], own[s.build.files.Parent(id)] = true, true
		}
	}
	return slices.DeleteFunc(s.changesAfter(looks, since), func(touched change) bool {
		return own[touched.file] && s.build.files.Stat(touched.file).Changed <= s.ended
	})
}

// lastCheck returns when that began, or before the first one, when the generator's first run ended.
func (c *comparison) lastCheck() int64 {
	if c.known.Checked != 0 {
		return c.known.Checked
	} else if c.generator.RanOnce(c.runner.Dir) {
		return c.ended
	}
	return c.generator.FirstRunEnded(c.runner.Dir)
}

// changesAfter is changesTo for a run of the generator that nobody saw, of which only the time is known. It goes by
// times of status change, so it also finds a change that was taken back. A missing file's directory stands for it.
func (b *build) changesAfter(r *state.Record, since int64) (changes []change) {
	for _, look := range r.Found {
		id, stat := look.File, b.files.Stat(look.File)
		if stat.Changed <= since || stat.IsDir() && b.isOutside(id) {
			continue
		}
		isGits := layout.IsGits(b.files.Path(id))
		c := change{file: id, indirect: isGits && (look.Sight != disk.Content || b.files.Name(id) == "index") ||
			b.files.Path(id) == "/etc/ld.so.cache"} // the libraries have looks of their own
		switch look.Sight {
		case disk.Content: // another mode or owner changes neither its time nor its directory's
			c.sure = stat.Modified > since || b.files.Stat(b.files.Parent(id)).Modified >= stat.Changed
		case disk.Listed:
			if b.isChangedByABuild(id) {
				continue
			}
		case disk.Kind: // what the manifest names was there, even if an editor has replaced it
			moved := stat.IsDir() && stat.Changed != stat.Modified && !b.files.Within(b.checkout, id)
			c.sure = cmp.Or(disk.Born(b.files.Path(id)), stat.Changed) > since
			if !c.sure && !moved || b.graph.Nodes[b.files.Path(id)] != nil {
				continue
			}
		default:
			if c.indirect = true; stat.IsDir() {
				continue
			}
		}
		c.sure = c.sure && b.isUsersFile(id)
		changes = append(changes, c)
	}
	dirs := map[disk.ID]bool{}
	for _, id := range r.Missed {
		if dir := b.files.Parent(id); b.files.Stat(dir).Modified > since && !dirs[dir] &&
			!askedUnbidden().MatchString(b.files.Path(id)) && !b.isOutside(dir) {
			if dirs[dir] = true; !b.isChangedByABuild(dir) {
				// Meson takes no compiler or flag from a file that may be missing, and records all other options itself.
				changes = append(changes, change{file: dir, indirect: b.exists("meson-private")})
			}
		}
	}
	return changes
}

// isOutside reports whether a directory is one whose entries come and go for other reasons than the project.
func (b *build) isOutside(dir disk.ID) bool {
	name := b.files.Path(dir)
	return b.isScratch(dir) || isShared(name) || !b.inProject(dir) && !b.files.Within(dir, b.checkout) &&
		(name == os.Getenv("HOME") || b.files.Within(b.checkout, dir) || b.files.Within(b.dir, dir))
}

// isChangedByABuild reports whether the last change of a directory was a new output, or a new build directory.
func (b *build) isChangedByABuild(dir disk.ID) bool {
	const tick = int64(10 * time.Millisecond)     // of the clock that stamps files
	names, _ := disk.ReadNames(b.files.Path(dir)) // then it has gone
	return slices.ContainsFunc(names, func(name string) bool {
		id := b.files.Child(dir, name)
		holds := func(name string) bool { return b.files.Stat(b.files.Child(id, name)).Exists() }
		came := b.files.Stat(id).Changed
		if b.files.Stat(id).IsDir() {
			came = disk.Born(b.files.Path(id))
		}
		return came+tick >= b.files.Stat(dir).Modified &&
			(b.isBookkeeping(id) || b.isNote(id) || len(b.makersOf(id)) > 0 || holds(cmakeCache) || holds("meson-private"))
	})
}

// describeChanges names the files that tell the user most.
func (b *build) describeChanges(changes []change) string {
	for _, tellsLess := range []func(change) bool{
		func(c change) bool { return !c.sure },
		func(c change) bool { return b.isSurroundings(c.file) },
		func(c change) bool { return b.files.Stat(c.file).IsDir() },
	} {
		if rest := slices.DeleteFunc(slices.Clone(changes), tellsLess); len(rest) > 0 {
			changes = rest
		}
	}
	var names []string
	for _, c := range changes {
		names = append(names, b.files.Path(c.file))
	}
	switch names = slices.Compact(slices.Sorted(slices.Values(names))); {
	case len(names) == 0:
		return ""
	case len(names) == 1:
		return names[0] + " has changed"
	case len(names) > mostListed:
		return strings.Join(names[:mostListed], ", ") + " and more have changed"
	}
	return strings.Join(names, ", ") + " have changed"
}
