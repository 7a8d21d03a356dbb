// Package e2e_test checks the documented behaviour of the real program on real local clusters.
package e2e_test

import (
	"flag"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestMain(m *testing.M) {
	// Tests at work take turns by themselves. The other places are for those that mostly wait, which would starve
	// each other on 8 cores if they all started their clusters at once. So this overrides -parallel.
	flag.Parse()
	if err := flag.Set("test.parallel", "14"); err != nil {
		panic(err)
	}
	harness.Main(m)
}

// Short names for the words in which recipes are written.
type (
	recipe = harness.Recipe
	step   = harness.Step
	steps  = harness.Steps
	names  = harness.Names
	inputs = harness.Inputs
)

var (
	shell          = harness.Shell
	shellGenerator = harness.ShellGenerator
	only           = harness.Only
)

// random is a script whose output differs with every run.
const random = "head -c 16 /dev/urandom | od -An -tx1 >out"

// turns bounds how many tests are at work.
var turns = make(chan struct{}, 6)

var solitary sync.Map

// takeAllTurns keeps a test from becoming parallel. It is for those whose commands need a small machine's processors.
func takeAllTurns(t *testing.T) { solitary.Store(t, true) }

func takeTurn(t *testing.T) {
	if _, hasAll := solitary.Load(t); hasAll {
		return
	}
	t.Parallel()
	turns <- struct{}{}
	t.Cleanup(func() { <-turns })
}

// onShared makes a test parallel, and gives it a workspace on the shared cluster.
func onShared(t *testing.T) *harness.Workspace {
	t.Helper()
	takeTurn(t)
	return harness.Shared(t).Workspace(t)
}

// onOwn makes a test parallel, and gives it a cluster of its own.
func onOwn(t *testing.T, flags ...string) (*harness.Cluster, *harness.Workspace) {
	t.Helper()
	takeTurn(t)
	cluster := harness.Up(t, flags...)
	return cluster, cluster.Workspace(t)
}

// small returns the flags of a cluster with one node of each kind.
func small(flags ...string) []string {
	return append([]string{"--schedulers=1", "--caches=1", "--builders=1"}, flags...)
}

func equal[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s: got %#v, want %#v", what, got, want)
	}
}

func contains(t *testing.T, what, text, part string) {
	t.Helper()
	if !strings.Contains(text, part) {
		t.Errorf("%s: %q is not in %q", what, part, text)
	}
}

func sameOutputs(t *testing.T, got, want map[string]harness.Output) {
	t.Helper()
	if !maps.Equal(got, want) {
		t.Errorf("got the outputs %+v, want %+v", got, want)
	}
}

// textOf builds a recipe and returns the bytes of its output "out".
func textOf(w *harness.Workspace, r recipe) string {
	return w.Cat(w.Build(w.WriteRecipe("build.json", r)).Outputs["out"])
}

// history returns a build's steps as sorted words of the form NAME:HOW.
func history(w *harness.Workspace, id string) string {
	var words []string
	for _, line := range w.Steps(id) {
		words = append(words, line.Name+":"+line.How)
	}
	slices.Sort(words)
	return strings.Join(words, " ")
}

// witnessed returns a recipe of one step, beside a step that waits at a gate of
// its own. Once that gate is passed, the build has attached to both steps.
func witnessed(t *testing.T, s step) (recipe, *harness.Gate) {
	gate := harness.NewGate(t)
	r := only(s)
	r.Steps["witness"] = shell(gate.Then("touch out"), nil)
	r.Outputs["witness"] = "witness^out"
	return r, gate
}

// attach submits a build that needs the step, and returns once it waits for it.
func attach(t *testing.T, w *harness.Workspace, s step, flags ...string) string {
	t.Helper()
	r, gate := witnessed(t, s)
	id := w.Detach(append(flags, w.WriteRecipe("attach.json", r))...)
	gate.Open()
	return id
}
