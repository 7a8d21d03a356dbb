package generator

// This file finds the edges that cannot repeat. Among them are those before an edge that compares times: they hand on
// the real times of their files, since the order of those is what that edge asks for.

import (
	"os"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/builder/blobs"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/offline"
	"github.com/quarrylabs/quarry/internal/ninja/skim"
	"github.com/quarrylabs/quarry/internal/step"
)

// readSigns takes a unit that is not plain.
func (x *Translation) readSigns(u *unit, run *offline.Run) {
	var commands []string
	for _, edge := range u.edges {
		if !x.hasWork(edge) {
			continue
		}
		commands = append(commands, x.command(edge))
		for _, file := range x.filesOf(edge) {
			if x.isSource(file) {
				run.OldOutputs = append(run.OldOutputs, file)
			}
		}
	}
	signs := skim.Command(strings.Join(commands, "\n"), x.Dir, step.DefaultDir)
	run.Varies = run.Varies || signs.Builds || signs.Litters
	if u.comparesTimes = signs.Compares; signs.Compares {
		x.compared = append(x.compared, signs.Named()...)
	}
}

func (x *Translation) isSource(file string) bool {
	if !x.exists(file) {
		return false
	}
	info, err := os.Lstat(file)
	return err == nil && info.ModTime().Unix() == blobs.FixedTime
}

var stampingFlag = regexp.MustCompile(`\s(-flto|--coverage|-ftest-coverage|-fprofile-(arcs|generate))\b`)

// compilerVaries reports whether GCC writes other bytes in each run of an edge. It dumps its memory into a precompiled
// header, and puts a random number into an object for the linker's optimizer or for coverage.
func (x *Translation) compilerVaries(edge *manifest.Edge) bool {
	isHeader := func(node *manifest.Node) bool { return path.Ext(node.Path) == ".gch" }
	text := x.command(edge)
	return (slices.ContainsFunc(edge.AllOutputs(), isHeader) ||
		stampingFlag.MatchString(text) && !strings.Contains(text, " -frandom-seed=")) && !x.namesClang(edge)
}

// markTimed has the edges keep their real times that come before one which compares them.
func (x *Translation) markTimed() {
	asks, asked := make([]bool, len(x.steps)), make([]bool, len(x.steps))
	for _, u := range x.units {
		asks[u.index] = u.comparesTimes
	}
	for i, edge := range slices.Backward(x.plan.Edges) {
		for _, need := range edge.Needs {
			asked[need] = asked[need] || asks[i] || asked[i]
		}
		if s := x.steps[i]; asked[i] && !edge.Phony && !edge.Plain {
			run := x.runs[s]
			run.KeepsTimes, run.Varies = true, true
			x.runs[s] = run
		}
	}
}
