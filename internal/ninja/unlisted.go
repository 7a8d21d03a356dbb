package ninja

// A generator may look at sources that it does not list, as CMake's file(READ) and file(GLOB) do. Ninja does not run it
// when they change, and so neither may Quarry. The manifest is then unverified.

import (
	"bytes"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/state"
	"github.com/quarrylabs/quarry/internal/ninja/view"
)

// editorsFile matches what comes and goes with an ordinary edit.
var editorsFile = regexp.MustCompile(`~$|^\..*\.sw[a-p]$|^#.*#$|^\.#`)

// recordUnlisted notes what the generator's try looked at in the project. The run that wrote the manifest came earlier,
// so what has changed in between is disk.Unknown.
func (b *build) recordUnlisted(r *state.Record, try *view.Result) {
	written := b.statOf(b.options.File)
	copied := disk.Born(b.runner.Path(b.options.File)) > written.Modified // with its sources, in no order
	differs := sync.OnceValue(func() bool { return b.hasOtherCommands(try) || b.hasOtherFiles(r, try) })
	files := b.identify(try.Observation)
	for id, seen := range files {
		if !b.inProject(id) || b.isScratch(id) || b.isCache(id) {
			continue
		} else if !seen.First.Exists() {
			r.Missed = append(r.Missed, id)
			continue
		}
		look := state.Look{File: id, Sight: disk.Examined}
		if seen.Opened && !seen.Changed && !seen.First.IsDir() || seen.First.IsLink() {
			look = b.lookAt(id, disk.Bytes)
		} else if seen.Names != nil {
			look.Sight = disk.Listed
		}
		if !copied && b.files.Stat(id).Changed > written.Changed && !seen.Changed &&
			(look.Sight == disk.Bytes || differs()) {
			look.Signature = disk.Unknown
		}
		r.Found = append(r.Found, look)
		for _, entry := range seen.Names {
			if child := b.files.Child(id, entry); files[child] == nil {
				r.Found = append(r.Found, state.Look{File: child, Sight: disk.Examined})
			}
		}
	}
}

// hasOtherCommands reports whether the manifest that a try wrote differs from the user's in more than its own inputs.
func (b *build) hasOtherCommands(try *view.Result) bool {
	fresh, err := manifest.Load(b.options.File, func(name string) ([]byte, error) {
		return os.ReadFile(try.Locate(b.runner.Path(name)))
	})
	return err != nil || !slices.EqualFunc(fresh.Edges, b.graph.Edges, func(x, y *manifest.Edge) bool {
		return x.Command() == y.Command()
	})
}

// hasOtherFiles reports whether a try wrote other bytes than the user has. The logs of ninja and CMake
// differ in every run.
func (b *build) hasOtherFiles(r *state.Record, try *view.Result) bool {
	return slices.ContainsFunc(r.Wrote, func(w state.Write) bool {
		name := b.files.Path(w.File)
		if strings.HasPrefix(b.files.Name(w.File), ".ninja_") || b.files.Name(b.files.Parent(w.File)) == "CMakeFiles" {
			return false
		}
		fresh, unwritten := os.ReadFile(try.Locate(name))
		old, absent := os.ReadFile(name)
		return unwritten == nil && absent == nil && !bytes.Equal(fresh, old)
	})
}

// changedUnlisted returns the paths of those that have other bytes, or have come or gone, and that no edge makes.
func (b *build) changedUnlisted() (names []string) {
	r := b.state.Generator
	if r == nil || !b.hasGenerator() {
		return nil
	}
	changed := slices.DeleteFunc(slices.Clone(r.Missed), func(id disk.ID) bool { return !b.files.Stat(id).Exists() })
	found, listed := map[disk.ID]bool{}, map[disk.ID]bool{}
	for _, look := range r.Found {
		if found[look.File] = true; look.Signature == disk.Unknown || !b.files.Stat(look.File).Exists() ||
			look.Sight == disk.Bytes && look != b.lookAt(look.File, disk.Bytes) {
			changed = append(changed, look.File)
		}
	}
	for _, look := range r.Found {
		if look.Sight == disk.Listed {
			entries, _ := disk.ReadNames(b.files.Path(look.File)) // its own look tells if it has gone
			for _, entry := range entries {
				if id := b.files.Child(look.File, entry); !found[id] {
					changed = append(changed, id)
				}
			}
		}
	}
	for _, name := range b.generatorInputs() {
		listed[b.locate(name)] = true
	}
	for _, id := range changed {
		if !listed[id] && len(b.makersOf(id)) == 0 && !b.parents[id] && !b.isScratch(id) && !b.isCache(id) &&
			!editorsFile.MatchString(b.files.Name(id)) {
			names = append(names, b.files.Path(id))
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func describeUnlisted(names []string) string {
	return "its generator looks at " + strings.Join(names[:min(len(names), mostListed)], ", ") +
		", which it does not list, and has not run since that changed"
}
