package evaluator_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/test/model"
)

const objectsPerArchive = 100

// layered has compiles, an archive for each hundred of them, and a link. Its step names
// begin with prefix, and so many sources, which the seed picks, are its own.
func layered(compiles int, prefix string, edits int, seed uint64) *model.Value {
	edited := map[int]bool{}
	for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(compiles)[:edits] {
		edited[i] = true
	}
	link := &model.Step{Program: hasher}
	steps := map[string]*model.Step{prefix + "link": link}
	for d := range compiles / objectsPerArchive {
		directory := fmt.Sprint(prefix, "components/module", d)
		archive := &model.Step{Program: hasher}
		steps[directory+"/headers"] = &model.Step{Inputs: []model.Input{source(fmt.Sprint("header ", d))}}
		steps[directory+"/lib.a"] = archive
		link.Inputs = append(link.Inputs, model.Input{Path: fmt.Sprint(d), Reference: from(directory + "/lib.a")})
		for i := d * objectsPerArchive; i < (d+1)*objectsPerArchive; i++ {
			name, text := fmt.Sprint(directory, "/source", i, ".o"), fmt.Sprint(i)
			if edited[i] {
				text += fmt.Sprint(" of ", seed)
			}
			steps[name] = &model.Step{Program: hasher, Inputs: []model.Input{source(text), {Path: "include", Reference: from(directory + "/headers")}}}
			archive.Inputs = append(archive.Inputs, model.Input{Path: fmt.Sprint(i, ".o"), Reference: from(name)})
		}
	}
	return seal(steps, from(prefix+"link"))
}

// rest lets a build go as far as it can without a step ending.
func (b *build) rest() *build {
	for b.resume(); !b.waiting && b.result == nil; {
		b.resume()
	}
	return b
}

// Only the evaluator's own time counts, up to where the build waits for its first step.
func BenchmarkEdits(b *testing.B) {
	const compiles = 40_000
	for _, c := range []struct {
		name     string
		edits    int
		ownNames bool
	}{{"3", 3, false}, {"120", 120, false}, {"1200", 1200, false}, {"120 with own names", 120, true}} {
		b.Run(c.name, func(b *testing.B) {
			f := newFarm(b, 1, hasher)
			f.losesNothing = true
			f.build(layered(compiles, "", 0, 0), inPeriod(1))
			var builds []*build
			for i := range b.N {
				prefix := ""
				if c.ownNames {
					prefix = fmt.Sprint(i)
				}
				builds = append(builds, f.submit(layered(compiles, prefix, c.edits, uint64(1+i)), inPeriod(1)))
			}
			b.ReportAllocs()
			b.ResetTimer()
			for _, each := range builds {
				f.dispatch = func(*build, []step.Want) {}
				each.rest()
			}
		})
	}
}

// Many builds wait for the same steps, which end in no order, some hundreds at a time.
func BenchmarkColdCrowd(b *testing.B) {
	const compiles, crowd, batch = 40_000, 30, 400
	for commit := layered(compiles, "", 0, 0); b.Loop(); {
		f, runs := newFarm(b, 1, hasher), map[step.ID]*run{}
		f.losesNothing = true
		f.dispatch = func(from *build, wants []step.Want) {
			for _, want := range wants {
				if runs[want.ID] == nil {
					runs[want.ID] = &run{Want: want}
					f.running = append(f.running, runs[want.ID])
				}
				runs[want.ID].waiters = append(runs[want.ID].waiters, from)
			}
		}
		for range crowd {
			f.submit(commit, inPeriod(1))
		}
		for f.builds[crowd-1].result == nil {
			began := time.Now()
			for _, each := range f.builds {
				each.rest()
			}
			f.evaluating += time.Since(began)
			for range min(batch, len(f.running)) {
				i, last := f.random.IntN(len(f.running)), len(f.running)-1
				f.running[i], f.running[last] = f.running[last], f.running[i]
				f.complete(last)
			}
		}
		b.ReportMetric(float64(f.evaluating)/float64(f.wants), "ns/want")
	}
}
