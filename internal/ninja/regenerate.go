package ninja

// Quarry also runs the generator when ninja would not. It cannot be stopped halfway, and most of what it writes comes back
// equal. So each file is copied before it changes, and one that may be the user's is put back afterwards.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/layout"
	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
)

// generatorsOwn names what CMake and Meson keep for themselves in a build directory.
var generatorsOwn = []string{"CMakeFiles", "CMakeCache.txt", "meson-private", "meson-info", "meson-logs", "compile_commands.json"}

// A regeneration is a run of a generator that ninja would skip.
type regeneration struct {
	*build
	outputs []disk.ID // the manifest's files, and those of its edges
	ended   int64     // when the generator had last ended
	copies  map[disk.ID]intent
	users   map[disk.ID]bool // those of the copies that may hold the user's work
	fresh   []disk.ID        // the files that it has created
}

// runGuarded also returns the files that the generator would have overwritten.
func (p *Project) runGuarded(ctx context.Context, edge *manifest.Edge) (_ local.Run, spared []string, _ error) {
	g := &regeneration{build: p.onDisk(), ended: p.state.Configured, copies: map[disk.ID]intent{}, users: map[disk.ID]bool{}}
	if g.statOf(p.options.File).Modified != p.state.Manifest { // no build has seen this one
		g.ended = time.Now().UnixNano()
	}
	for _, name := range p.graph.Files {
		g.outputs = append(g.outputs, g.locate(name))
	}
	for generator := range p.generators {
		for _, name := range append(paths(generator.AllOutputs()), generator.Depfile()) {
			g.outputs = append(g.outputs, g.locate(name))
		}
	}
	if err := g.startWarden(); err != nil {
		return local.Run{}, nil, err
	}
	seen := &local.Observation{Required: true, Allow: g.allow, Started: func(group int) { g.warden.tell(notice{Debt: debt{Group: group}}) }}
	run := p.runner.RunEdge(ctx, edge, local.Command{Text: edge.Command(), Observation: seen})
	spared, err := g.restore()
	if seen.Privileged || seen.Unsure == local.Unobservable {
		g.abort(fmt.Errorf("%s must be regenerated, but ninja would not do that, and the generator cannot be observed; run it yourself", p.options.File))
	}
	return run, spared, errors.Join(g.err, err)
}

// allow is called before the generator first changes a path.
func (g *regeneration) allow(name string) bool {
	g.files.Rescan()
	id := g.files.Below(disk.Root, name)
	stat, inside := g.files.Stat(id), g.files.Within(id, g.dir)
	switch {
	case !stat.Exists():
		g.fresh = append(g.fresh, id)
		return true
	case !stat.IsRegular() && !stat.IsLink() || slices.Contains(g.outputs, id):
		return true
	case g.isInGit(id) || g.isTracked(id):
		g.users[id] = true
	case g.isCache(id) || inside && (g.hasAbove(id, func(name string) bool { return slices.Contains(generatorsOwn, name) }) || g.isEdgesWork(id)):
		return true
	default:
		g.users[id] = !inside || stat.Changed > g.ended || g.isAdopted(id)
	}
	in, err := g.take(id, copied, justWritten)
	if g.abort(err); err != nil {
		return false
	}
	if g.copies[id] = in; g.users[id] {
		g.warden.tell(notice{Debt: debt{Wrote: []string{name}}})
	}
	return true
}

// isEdgesWork reports whether a file is a declared output in a separate build directory, or as an edge has left it.
func (g *regeneration) isEdgesWork(id disk.ID) bool {
	if g.isScratch(id) && !g.logs.Started(g.relative(g.files.Path(id))).IsZero() {
		return true
	}
	for _, record := range g.state.Records {
		if w := record.Write(id); w != nil && !record.Keeps && !w.Unsure && w.After == g.files.Sign(id, disk.Bytes) {
			return true
		}
	}
	return false
}

// restore puts back the user's files. The old bytes of any other are displaced, since an edit just after the generator's run looks like its work.
func (g *regeneration) restore() (spared []string, err error) {
	g.warden.tell(notice{Clear: true})
	g.files.Rescan()
	g.index = layout.Index{}
	checkedOut := slices.DeleteFunc(g.fresh, func(id disk.ID) bool {
		return !g.files.Stat(id).Exists() || g.files.Stat(id).IsDir() || !g.isTracked(id)
	})
	for _, id := range slices.Sorted(maps.Keys(g.copies)) {
		switch in := g.copies[id]; {
		case g.files.Sign(g.files.Below(disk.Root, in.aside), disk.Bytes) == g.files.Sign(id, disk.Bytes):
			err = errors.Join(err, os.Remove(in.aside))
		case !g.users[id]:
			g.noteOnce("the generator has replaced files, and their old bytes are kept in " + g.displacedDir())
			err = errors.Join(err, g.displace(in))
		default:
			if g.files.Stat(id).Exists() && !g.holdsAny(id) {
				_, failure := g.take(id, removed, toUndoARun)
				err = errors.Join(err, failure)
			}
			if err = errors.Join(err, g.putBack(in)); !g.isCache(id) && g.files.Name(id) != "FETCH_HEAD" {
				spared = append(spared, g.files.Path(id))
			}
			if g.files.Within(id, g.dir) { // it will no longer be newer than the generator's run
				g.adopt(in.origin)
			}
		}
	}
	g.files.Rescan()
	g.index = layout.Index{}
	for _, id := range checkedOut {
		if !g.isTracked(id) { // its repository is back at a commit that lacks it
			_, failure := g.take(id, removed, toUndoARun)
			err = errors.Join(err, failure)
		}
	}
	return spared, errors.Join(err, g.empty(&g.shelf))
}

// refuseRegeneration leaves the manifest due, so that every build fails until the user has decided.
func (p *Project) refuseRegeneration(spared []string) error {
	now, _ := p.generated()
	p.state.Generated.Manifest, p.state.Generated.Sources, p.state.Changed = now.Manifest, 0, true
	others, advice := "", "remove that file, or run the generator yourself"
	if slices.ContainsFunc(spared, layout.IsGits) {
		advice = "run the generator yourself"
	}
	for _, name := range spared[1:] {
		others += "\nthe same holds for " + name
	}
	return errors.Join(fmt.Errorf("a source of %s has changed, but ninja would not run the generator, and that would overwrite %s; %s%s",
		p.options.File, spared[0], advice, others), p.state.Save())
}
