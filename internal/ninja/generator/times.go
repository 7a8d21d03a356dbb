package generator

// This file finds the edges that cannot repeat, and those that must hand on what does not repeat.

import (
	"os"
	"path"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/localcache/blobs"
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
	run.Varies, x.callsMeson = run.Varies || signs.Builds, x.callsMeson || signs.CallsMeson
	u.builds, u.usesCaches, run.NamesCaches = signs.Builds, signs.Caches, signs.Caches
}

// searchesCaches reports whether a plain command may read in ~/.cache.
func searchesCaches(command string) bool {
	for _, name := range []string{"CPATH", "C_INCLUDE_PATH", "CPLUS_INCLUDE_PATH", "LIBRARY_PATH"} {
		if strings.Contains(os.Getenv(name), offline.CachesDir) {
			return true
		}
	}
	return strings.Contains(command, offline.CachesDir)
}

func (x *Translation) isSource(file string) bool {
	if !x.exists(file) {
		return false
	}
	info, err := os.Lstat(file)
	return err == nil && info.ModTime().Unix() == blobs.FixedTime
}

var stampingFlag = lazy.Regexp(`\s(-flto|--?coverage|-ftest-coverage|-fprofile-(arcs|generate))\b`)

// compilerVaries reports whether GCC writes other bytes in each run of an edge. It dumps its memory into a precompiled
// header, and puts a random number into an object for the linker's optimizer or for coverage.
func (x *Translation) compilerVaries(edge *manifest.Edge) bool {
	isHeader := func(node *manifest.Node) bool { return path.Ext(node.Path) == ".gch" }
	text := x.command(edge)
	return (slices.ContainsFunc(edge.AllOutputs(), isHeader) ||
		stampingFlag().MatchString(text) && !strings.Contains(text, " -frandom-seed=")) && !x.namesClang(edge)
}

// markKeepers has edges hand on what they add to ~/.cache, if a later edge names that. Those that prepare a nested
// build are as free to vary as it is.
func (x *Translation) markKeepers() {
	nested := x.before(func(u *unit) bool { return u.builds })
	cached := x.before(func(u *unit) bool { return u.usesCaches })
	for i, edge := range x.plan.Edges {
		if s := x.steps[i]; (nested[i] || cached[i]) && !edge.Phony && !edge.Plain {
			run := x.runs[s]
			run.KeepsCaches, run.Varies = cached[i], true
			x.runs[s] = run
		}
	}
}

// before marks the edges of the plan that a chosen unit needs, at any remove.
func (x *Translation) before(isChosen func(*unit) bool) []bool {
	chosen, needed := make([]bool, len(x.steps)), make([]bool, len(x.steps))
	for _, u := range x.units {
		chosen[u.index] = isChosen(u)
	}
	for i, edge := range slices.Backward(x.plan.Edges) {
		for _, need := range edge.Needs {
			needed[need] = needed[need] || chosen[i] || needed[i]
		}
	}
	return needed
}

// markCompanions follows markKeepers. Any command that is not understood may compare times, or look in ~/.cache.
func (x *Translation) markCompanions() {
	mayAsk := func(u *unit) bool {
		if x.plan.Edges[u.index].Phony || u.job != nil {
			return false
		}
		_, harmless := onlyPacks(x.steps[u.index].Text)
		return !harmless
	}
	asked := x.before(mayAsk)
	for _, u := range x.units {
		s := x.steps[u.index]
		run := x.runs[s]
		if s.Text == "" || run.Plain || run.Timeless {
			continue
		}
		if !u.compiles && (u.job == nil || u.job.Copies && asked[u.index]) {
			run.Lends, run.HasCompanion = run.Varies, !run.Varies
			run.OnlyForTests = run.HasCompanion && !asked[u.index]
		}
		run.AwaitsCompanions = asked[u.index] || mayAsk(u)
		x.runs[s] = run
	}
}
