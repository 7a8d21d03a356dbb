package ninja

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/layout"
	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/ninja/logs"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/state"
	"github.com/quarrylabs/quarry/internal/step"
)

// MaxRegenerations is how often in a row a manifest may be found out of date.
const MaxRegenerations = 10

// load reads the manifest, the state and ninja's logs.
func (p *Project) load() (err error) {
	var stateErr error
	var group sync.WaitGroup
	defer group.Wait()
	if p.state == nil {
		group.Go(func() {
			p.state, stateErr = state.Load(p.runner.Dir)
			p.state.Files.ExamineAll(p.state.Named(p.state.Files.Len()))
		})
	} else {
		p.state.Files.Rescan()
	}
	if p.graph, err = manifest.Load(p.options.File, p.readFile); err != nil {
		return &InputError{err}
	}
	group.Go(func() { p.layout = layout.New(p.runner.Dir, p.graph) })
	if err := p.reopenLogs(); err != nil {
		return err
	}
	if group.Wait(); stateErr != nil {
		p.report.Note(fmt.Sprintf("warning: %v; going on without it", stateErr))
	}
	for _, warning := range slices.Concat(p.graph.Warnings, p.logs.Warnings) {
		p.report.Note("warning: " + warning)
	}
	p.generators = map[*manifest.Edge]bool{}
	if node := p.graph.Node(p.options.File); node != nil {
		p.findGenerators(node)
	}
	p.report.Lap("load")
	return nil
}

func (p *Project) readFile(name string) ([]byte, error) { return os.ReadFile(p.runner.Path(name)) }

func (p *Project) reopenLogs() error {
	opened, err := logs.Open(p.runner.Path(p.graph.BuildDir()), logs.InstalledNinja)
	if err == nil {
		p.logs = opened
	}
	return err
}

// findGenerators takes the edge that makes a node, also by way of phony ones, and the generators that it needs.
func (p *Project) findGenerators(node *manifest.Node) {
	type need struct {
		*manifest.Node
		isManifest bool
	}
	for open := []need{{node, true}}; len(open) > 0; {
		next := open[len(open)-1]
		open = open[:len(open)-1]
		edge := next.Producer
		if _, seen := p.generators[edge]; seen || edge == nil || !edge.Phony && !next.isManifest && !edge.Generator() {
			continue
		}
		p.generators[edge] = true
		for _, input := range slices.Backward(edge.AllInputs()) {
			open = append(open, need{input, next.isManifest && edge.Phony})
		}
	}
}

// manifestEdges returns the edges with a command that the manifest depends on, in order.
func (p *Project) manifestEdges() ([]*manifest.Edge, error) {
	node := p.graph.Node(p.options.File)
	if node == nil {
		return nil, nil
	}
	edges, err := p.graph.Needed([]*manifest.Node{node})
	if err != nil {
		return nil, &InputError{err}
	}
	return slices.DeleteFunc(edges, func(edge *manifest.Edge) bool { return edge.Phony }), nil
}

// regenerate brings the manifest up to date on this machine. It returns an outcome only if an edge fails.
func (p *Project) regenerate(ctx context.Context, force bool) (*Outcome, error) {
	if _, err := p.manifestEdges(); err != nil { // all else would follow a cycle for ever
		return nil, err
	}
	if name := p.unfinishedGenerator(); name == manifest.Canonical(p.options.File) && len(p.generators) == 0 {
		message := name + " may be half written, since its generator did not end well. Run that, and remove " +
			p.runner.Path(unfinishedFile) + "."
		p.report.Note(message)
		return &Outcome{Failure: &step.Failure{Name: Stale, Step: name, Message: message}}, nil
	}
	for range MaxRegenerations {
		edges, err := p.manifestEdges()
		if err != nil {
			return nil, err
		}
		before, began, ran := p.manifestStats(), disk.CoarseNow(), false
		for _, edge := range edges {
			due := p.runner.Outdated(edge, p.logs)
			if !due && (!force || !p.generators[edge]) && edge.Name() != p.unfinishedGenerator() {
				continue
			}
			if outcome, err := p.runGenerator(ctx, edge, force || !due); outcome != nil || err != nil {
				return outcome, err
			}
			ran = true
		}
		if force = false; !ran || slices.Equal(before, p.manifestStats()) {
			return nil, nil
		}
		p.regenerated = began
		if err := p.load(); err != nil {
			return nil, err
		}
	}
	return nil, &InputError{fmt.Errorf("%s is still out of date after it was regenerated %d times; is the time of one of its inputs in the future?", p.options.File, MaxRegenerations)}
}

func (p *Project) manifestStats() (stats []disk.Stat) {
	for _, name := range p.graph.Files {
		real, _ := filepath.EvalSymlinks(p.runner.Path(name)) // one that has gone differs too
		stats = append(stats, disk.StatOf(real))
	}
	return stats
}

// runGenerator watches a run that is early, which is one that ninja would not make.
func (p *Project) runGenerator(ctx context.Context, edge *manifest.Edge, early bool) (*Outcome, error) {
	started, _ := p.runner.Newest(edge, p.logs)
	p.report.Edge(Event{Edge: edge, Total: 1, Ran: true})
	// An edge that runs before the unfinished one, as CMake's check of its globs does, must leave that one's mark.
	unfinished := p.unfinishedGenerator()
	marks := p.generators[edge] && (unfinished == edge.Name() || p.graph.Nodes[unfinished] == nil)
	if marks {
		if err := os.WriteFile(p.runner.Path(unfinishedFile), []byte(edge.Name()), 0o666); err != nil {
			return nil, err
		}
	}
	before := p.outputStats(edge)
	line, w := local.Command{Text: edge.Command()}, p.newWatch()
	if early {
		line.Observation, p.beyondNinja = &w.Observation, true
	}
	run := p.runner.RunEdge(ctx, edge, line)
	run.Err = cmp.Or(w.err, run.Err)
	p.state.Files.Rescan()
	if why := w.hindrance(); why != "" && ctx.Err() == nil {
		return p.leaveToUser(why)
	}
	if interrupt := ctx.Err(); interrupt != nil || run.Err != nil {
		err := cmp.Or(p.leaveDue(edge, writtenSince(before), interrupt != nil || run.Interrupted()), interrupt)
		if err != nil {
			return nil, err
		}
	} else if marks {
		if err := os.RemoveAll(p.runner.Path(unfinishedFile)); err != nil {
			return nil, err
		}
	}
	if p.report.Edge(Event{Edge: edge, Done: 1, Total: 1, Output: run.Output, Failed: run.Err != nil}); run.Err != nil {
		return &Outcome{Failure: failureHere(edge, run.Output, run.Err), Position: edge.Position}, nil
	}
	// Generators run ninja's tools on the logs.
	if err := p.reopenLogs(); err != nil {
		return nil, err
	}
	record := logs.Run{Command: edge.Command(), RspfileContent: edge.RspfileContent(), Started: started, HasDeps: run.Deps != nil, Deps: run.Deps}
	for _, output := range edge.AllOutputs() {
		modified := time.Unix(0, disk.StatOf(p.runner.Path(output.Path)).Modified)
		if record.Outputs = append(record.Outputs, logs.Output{Path: output.Path, Modified: modified}); modified.After(record.Started) {
			record.Started = modified
		}
	}
	p.logs.Record(record)
	return nil, p.logs.Save()
}
