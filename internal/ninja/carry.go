package ninja

// Real ninja knows nothing of times.go. If a build ends before an edge that could overwrite a file of the user's, and only Quarry's
// times make that due, they are carried forward to it and to the edges on the way. The next build takes that back before it judges any.

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

// A carrier sees one manifest of the build directory as ninja would now.
type carrier struct {
	*build
	verdicts map[*task]*verdict
	visited  map[*task]bool
}

// carryTimes comes last in a build, or follows its death. It may pass over the tasks that last, if that is not nil, has done.
func (p *Project) carryTimes(last *build) (err error) {
	latest := latestRemade(p.shifts)
	if latest == 0 || p.graph == nil {
		return nil
	}
	for _, graph := range append(p.onDisk().otherManifests(), p.graph) {
		open := slices.DeleteFunc(slices.Clone(graph.Edges), func(edge *manifest.Edge) bool {
			logged := p.logs.Started(edge.Name())
			return edge.Phony || edge.Generator() || logged.IsZero() || logged.UnixNano() >= latest ||
				last != nil && edge.ID < len(last.byEdge) && last.byEdge[edge.ID].Edge == edge && last.byEdge[edge.ID].phase == done
		})
		if len(open) == 0 {
			continue
		}
		c := p.newCarrier(graph)
		for _, edge := range open {
			if t := c.byEdge[edge.ID]; c.mayOverwrite(t) && !c.verdictOn(t, c.verdicts).runs {
				err = errors.Join(err, c.carry(t))
			}
		}
	}
	return errors.Join(err, p.logs.Save())
}

func (p *Project) newCarrier(graph *manifest.Graph) *carrier {
	own := *p
	own.graph = graph
	c := &carrier{own.onDisk(), map[*task]*verdict{}, map[*task]bool{}}
	c.machine, c.cluster = command.NewMachine(p.runner.Dir, os.Environ()), newCluster()
	loaded := map[*manifest.Node]bool{nil: true}
	for _, edge := range graph.Edges {
		if !loaded[edge.Dyndep] {
			loaded[edge.Dyndep] = true
			text, _ := os.ReadFile(p.runner.Path(edge.Dyndep.Path))
			_ = graph.LoadDyndep(edge.Dyndep, text) // it is loaded already, or yet to be made
		}
	}
	for _, edge := range graph.Edges {
		t := &task{Edge: edge, name: edge.Name(), record: p.state.Records[edge.Name()]}
		if c.byEdge = append(c.byEdge, t); !c.runsNothing(t) {
			c.declare(t)
		}
	}
	for _, t := range c.byEdge {
		c.isAlways(t)
	}
	return c
}

// mayOverwrite leaves out an edge that has only its own files, in the build directory, and an action that alters nothing. Ninja may finish those.
func (c *carrier) mayOverwrite(t *task) bool {
	r := t.record
	switch {
	case r != nil && r.Held != "":
		return true
	case c.runsNothing(t) || c.isAction(t, false):
		return false
	case c.jobOf(t) != nil && c.layout.Separate:
		return slices.ContainsFunc(t.outputs, func(id disk.ID) bool { return !c.isScratch(id) })
	case r == nil || r.Command == 0 && len(r.Wrote) == 0 || r.Privileged:
		return true
	}
	return slices.ContainsFunc(r.Wrote, func(w state.Write) bool {
		return !c.isCache(w.File) && (!c.isScratch(w.File) && (!r.Remote || !c.files.Within(w.File, c.dir)) || c.files.Sign(w.File, disk.Bytes) != w.After)
	})
}

// carry makes a task, which ninja alone would skip, no older than its inputs.
func (c *carrier) carry(t *task) (err error) {
	if c.visited[t] || c.generators[t.Edge] {
		return nil
	}
	c.visited[t] = true
	names, _ := c.inputsForNinja(t)
	for _, name := range names {
		if node := c.graph.Nodes[name]; node != nil && node.Producer != nil {
			maker := c.byEdge[node.Producer.ID]
			if !c.verdictOn(maker, c.verdicts).runs {
				err = errors.Join(err, c.carry(maker))
			}
			if maker.Phony {
				t.newest = max(t.newest, maker.newest)
			}
		}
		t.newest = max(t.newest, c.statOf(name).Modified)
	}
	for _, name := range t.outputNames() {
		if t.Phony || err != nil {
			break
		}
		// Ninja goes by the log alone for a restat edge, but Meson and CMake have it copy the files' times there.
		id, logged := c.locate(name), c.logs.Started(name).UnixNano()
		if stat := c.files.Stat(id); (!t.Restat() || logged < t.newest) && stat.Modified < t.newest && (stat.IsDir() || stat.IsRegular() && stat.Links == 1) {
			if err = c.noteShift(dated{carriedFile, c.relative(c.files.Path(id))}, shift{stat.Modified, t.newest}); err == nil {
				err = c.redate(id, t.newest)
			}
		}
		if now := c.statOf(name).Modified; c.timeAlone(name, now) != now { // a killed build has not logged that of a remade one
			c.logs.RedateDeps(name, time.Unix(0, now))
		}
		if logged < t.newest {
			err = errors.Join(err, c.noteShift(dated{carriedLine, name}, shift{logged, t.newest}))
			c.logs.Redate(name, time.Unix(0, t.newest))
		}
	}
	return err
}

// redate only warns of another user's file, which the targets may not even need.
func (b *build) redate(id disk.ID, modified int64) error {
	err := b.setTime(id, time.Unix(0, modified))
	if errors.Is(err, fs.ErrPermission) {
		b.noteOnce("warning: the time of " + b.files.Path(id) + " cannot be set, so ninja may run edges that it would have skipped; build them with Quarry first")
		return nil
	}
	return err
}

// takeBackCarried leaves alone what ninja or the user has changed since.
func (b *build) takeBackCarried() (err error) {
	for thing, s := range b.shifts {
		switch {
		case thing.kind == carriedFile && b.files.Stat(b.locate(thing.name)).Modified == s.now:
			err = errors.Join(err, b.redate(b.locate(thing.name), s.was))
		case thing.kind == carriedLine && b.logs.Started(thing.name).Equal(time.Unix(0, s.now)):
			b.logs.Redate(thing.name, time.Unix(0, s.was))
		}
	}
	return errors.Join(err, b.logs.Save())
}
