package evaluator_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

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
			for _, build := range builds {
				f.running = nil
				build.rest()
			}
		})
	}
}
