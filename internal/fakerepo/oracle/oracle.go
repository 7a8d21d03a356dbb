// Package oracle predicts builds of the fake monorepo: their outputs, the steps that must run, and how
// long they must take. It shares no code with Quarry itself.
//
// It works on the 64-bit keys from which the toolchain's bytes follow, and makes and hashes the bytes
// of an output only when asked for its digest.
//
// Times are those of a perfect farm, with endless slots and no overhead: a step starts as soon as the
// first build that needs it has its inputs, and takes its nominal duration. A real farm starts a shared
// step later and so has more of it left, so the added wait that follows from these times errs high.
package oracle

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/quarrylabs/quarry/internal/fakerepo"
	"github.com/quarrylabs/quarry/internal/fakerepo/plan"
	"github.com/quarrylabs/quarry/internal/fakerepo/toolchain"
)

// Oracle remembers the builds that it was told of, as a cluster does. It is not safe for concurrent use.
type Oracle struct {
	repo      *fakerepo.Repo
	graph     *graph
	offers    []plan.Offer
	configure time.Duration
	meanings  map[fileVersion]uint64
	commit    fakerepo.Commit   // the one that values holds
	values    []value           // by slot
	runs      map[uint64]*run   // by identity
	latest    []*run            // by node: its run in the last build, which saves most look-ups
	offered   map[uint64]string // the digests of builds' outputs, by key
	overtaken bool              // a build has got to a step before one that began earlier
}

type fileVersion struct {
	file int
	code uint32
}

type value struct {
	bytes uint64 // differs whenever the path or the bytes do
	term  uint64 // what the toolchain makes of it
	key   uint64 // of an output
	ready time.Duration
}

// run is the one execution of a distinct step.
type run struct {
	identity uint64
	ends     time.Duration // on the perfect farm
	seen     time.Duration // when the first build that needed it really ended
	first    *Sighting     // the build for which the perfect farm starts it
}

// Forecast is what one build must do.
type Forecast struct {
	// Outputs are the digests of the build's outputs, by name.
	Outputs map[string]string
	// Steps counts the steps with a process that the build needs.
	Steps int
	// New are the names of those that no earlier build needed. Each must run exactly once.
	New []string
	// NewWork is the sum of their durations, NewTestWork that of the tests, and NewCompiles counts the compiles.
	NewWork, NewTestWork time.Duration
	NewCompiles          int
	// NewBytes is the size of their outputs.
	NewBytes int
	// Open counts those that no build had finished with at the start; Work is the sum of their durations.
	Open int
	Work time.Duration
	// CriticalPath is how long the build takes on the perfect farm.
	CriticalPath time.Duration
	// Configure is the duration of the first step.
	Configure time.Duration
}

func (f *Forecast) addNew(step *plan.Step) {
	f.New = append(f.New, step.Name)
	f.NewWork += step.Duration
	switch step.Verb {
	case plan.Test:
		f.NewTestWork += step.Duration
	case plan.Compile:
		f.NewCompiles++
	}
	for _, output := range step.Outputs {
		f.NewBytes += output.Size
	}
}

// New returns the oracle of a cluster that has built nothing of repo. configure is the least time that that step's work takes.
func New(repo *fakerepo.Repo, configure time.Duration) *Oracle {
	paths := make([]string, len(repo.Files))
	for i, file := range repo.Files {
		paths[i] = file.Path
	}
	root := repo.Root(repo.Modules)
	g := newGraph(paths, root)
	o := &Oracle{repo: repo, graph: g, offers: root.Outputs, configure: configure,
		meanings: map[fileVersion]uint64{}, values: make([]value, len(g.pathHashes)),
		runs: map[uint64]*run{}, offered: map[uint64]string{}, latest: make([]*run, len(g.nodes)+1)}
	for file := range repo.Files {
		o.setFile(file, fakerepo.Version{})
	}
	return o
}

func (o *Oracle) setFile(file int, version fakerepo.Version) {
	meaning, known := o.meanings[fileVersion{file, version.Code}]
	if !known {
		meaning = toolchain.SourceMeaning(o.repo.Content(file, fakerepo.Version{Code: version.Code}))
		o.meanings[fileVersion{file, version.Code}] = meaning
	}
	pathHash := o.graph.pathHashes[file]
	o.values[file] = value{
		bytes: toolchain.Term(pathHash, uint64(version.Code)<<32|uint64(version.Comment)),
		term:  toolchain.Term(pathHash, meaning),
	}
}

// switchTo sets the values of the files, and returns a hash of the whole tree.
func (o *Oracle) switchTo(commit fakerepo.Commit) (tree uint64) {
	for file := range o.commit {
		o.setFile(file, fakerepo.Version{})
	}
	for file, version := range commit {
		o.setFile(file, version)
		tree += o.values[file].bytes
	}
	o.commit = commit
	return tree
}

// A Sighting is a build that really ran from Start to End, on any one clock.
type Sighting struct {
	ID         string
	Commit     fakerepo.Commit
	Start, End time.Duration
}

// Round predicts builds that may overlap, given in the order of their starts. One with a short configure can start
// a shared step before an earlier build would, and so shortens that one's critical path too.
func (o *Oracle) Round(builds []Sighting) []Forecast {
	forecasts := make([]Forecast, len(builds))
	for i := range builds {
		forecasts[i] = o.predict(&builds[i])
	}
	for o.overtaken { // each pass settles at least one more level of the graph
		o.overtaken = false
		for i := range builds {
			forecasts[i].CriticalPath = o.predict(&builds[i]).CriticalPath
		}
	}
	return forecasts
}

// Build is Round for one build, which no later one overtakes.
func (o *Oracle) Build(commit fakerepo.Commit, start, end time.Duration) Forecast {
	return o.predict(&Sighting{Commit: commit, Start: start, End: end})
}

func (o *Oracle) predict(build *Sighting) Forecast {
	commit, start, end := build.Commit, build.Start, build.End
	forecast := Forecast{Outputs: map[string]string{}}
	need := func(index int, step *plan.Step, identity uint64, ready time.Duration) (ends time.Duration) {
		r := o.latest[index]
		if r == nil || r.identity != identity {
			if r = o.runs[identity]; r == nil {
				r = &run{identity, ready + step.Duration, end, build}
				o.runs[identity] = r
				forecast.addNew(step)
			}
			o.latest[index] = r
		}
		forecast.Steps++
		if r.seen > start {
			forecast.Open++
			forecast.Work += step.Duration
		}
		if r.seen = min(r.seen, end); ready+step.Duration < r.ends {
			o.overtaken, r.ends, r.first = true, ready+step.Duration, build
		}
		ends = max(ready, r.ends)
		forecast.CriticalPath = max(forecast.CriticalPath, ends-start)
		return ends
	}
	tree, revision := o.switchTo(commit), o.repo.First(fakerepo.RevisionFile)
	forecast.Configure = max(o.configure, o.repo.ConfigureTime(o.meanings[fileVersion{revision, commit[revision].Code}]))
	configured := need(len(o.graph.nodes), &plan.Step{Name: string(plan.Configure), Duration: forecast.Configure}, tree, start)
	for index := range o.graph.nodes {
		n := &o.graph.nodes[index]
		sum := value{ready: configured}
		if n.after >= 0 {
			sum.ready = o.values[n.after].ready
		}
		for _, slot := range n.inputs {
			input := &o.values[slot]
			sum.bytes += input.bytes
			sum.term += input.term
			sum.ready = max(sum.ready, input.ready)
		}
		if n.Verb != plan.Group {
			sum.ready = need(index, n.Step, plan.Mix(n.nameHash^sum.bytes), sum.ready)
		}
		o.values[n.slot] = sum
		for i := range n.Outputs {
			slot := int(n.slot) + 1 + i
			key := toolchain.Key(o.graph.pathHashes[slot], sum.term)
			term := toolchain.Term(o.graph.pathHashes[slot], key)
			o.values[slot] = value{bytes: term, term: term, key: key, ready: sum.ready}
		}
	}
	for _, offer := range o.offers {
		slot := o.graph.slots[offer.Path]
		key := o.values[slot].key
		if o.offered[key] == "" {
			o.offered[key] = realDigest(offer.Path, key, o.graph.sizes[slot])
		}
		forecast.Outputs[offer.Name] = o.offered[key]
	}
	return forecast
}

// StepOutputs returns, for the last build, the digests of every step's files by step and output name.
// It makes and hashes them all. A generator has none: a recipe's digest depends on Quarry's encoding.
func (o *Oracle) StepOutputs() map[string]map[string]string { return o.StepOutputsBy(realDigest) }

// StepOutputsBy is StepOutputs for builders that make up digests in that way.
func (o *Oracle) StepOutputsBy(digest func(path string, key uint64, size int) string) map[string]map[string]string {
	steps := map[string]map[string]string{string(plan.Configure): {}}
	for _, n := range o.graph.nodes {
		if n.Verb == plan.Group {
			continue
		}
		steps[n.Name] = map[string]string{}
		if n.Generates == nil {
			for _, output := range n.Outputs {
				steps[n.Name][output.Name] = digest(output.Path, o.values[o.graph.slots[output.Path]].key, output.Size)
			}
		}
	}
	return steps
}

func realDigest(_ string, key uint64, size int) string { return Digest(toolchain.Artifact(key, size)) }

// Steps returns every step but configure, by name.
func (o *Oracle) Steps() map[string]*plan.Step {
	steps := map[string]*plan.Step{}
	for _, n := range o.graph.nodes {
		steps[n.Name] = n.Step
	}
	return steps
}

// Digest is the digest of a file with these bytes, as the quarry command writes it.
func Digest(data []byte) string { return fmt.Sprintf("sha256:%x", sha256.Sum256(data)) }
