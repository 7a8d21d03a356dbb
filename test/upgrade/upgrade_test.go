// Package upgrade_test upgrades real clusters, node by node, to a program that stands for the next release.
package upgrade_test

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/version"
	"github.com/quarrylabs/quarry/test/harness"
)

const (
	old, next = version.Protocol, version.Protocol + 1
	// longEnough is more than a leader waits before it raises the protocol.
	longEnough = 13 * time.Second
)

func TestMain(m *testing.M) { harness.Main(m) }

func buildNext(t *testing.T) string {
	program := filepath.Join(t.TempDir(), "quarry")
	build := exec.Command("go", "run", "-C", harness.SourcePath(t, "."), "./test/upgrade/next", program)
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building the next release: %v\n%s", err, output)
	}
	return program
}

type farm struct {
	*harness.Cluster
	t        *testing.T
	admin    *harness.Workspace
	programs map[int]string // by protocol
}

func (f *farm) client(protocol int) *harness.Workspace {
	w := f.Workspace(f.t)
	w.Program = f.programs[protocol]
	return w
}

// stop does so as the manual says.
func (f *farm) stop(node *harness.Node) {
	if node.Role == "builder" {
		node.Signal(f.t, syscall.SIGUSR1)
	} else {
		node.Signal(f.t, syscall.SIGTERM)
	}
	harness.AwaitDeath(f.t, node.PID)
}

func (f *farm) launch(node *harness.Node, protocol int) *harness.Process {
	node.Argv[0] = f.programs[protocol]
	return node.Restart(f.t)
}

func (f *farm) start(node *harness.Node, protocol int) {
	f.launch(node, protocol)
	harness.Await(f.t, node.Name+" to be back", func() bool {
		status := f.admin.Status()
		seen := status.Node(node.Name)
		return status.Leader != "" && seen.Up && seen.Protocol == protocol &&
			(seen.Synced || strings.Contains(seen.Problem, "system image"))
	})
}

func (f *farm) move(protocol int, nodes ...*harness.Node) {
	for _, node := range nodes {
		f.stop(node)
		f.start(node, protocol)
	}
}

// load keeps a client of each release building, and checks what they get, until it is stopped.
func (f *farm) load() (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var clients sync.WaitGroup
	for _, protocol := range []int{old, next} {
		w := f.client(protocol)
		file := w.WriteRecipe("build.json", harness.Recipe{Outputs: harness.Names{"out": "b^out"}, Steps: harness.Steps{
			"a": harness.Shell("sleep 0.3; cp in out", harness.Inputs{"in": "./in"}),
			"b": harness.Shell("cat a a >out", harness.Inputs{"a": "a^out"}),
		}})
		clients.Go(func() {
			var times []time.Duration
			for len(times) == 0 || ctx.Err() == nil {
				text, began := fmt.Sprint(protocol, len(times)), time.Now()
				if w.Write("in", text); w.Build(file).Outputs["out"].Digest != harness.Digest(text+text) {
					f.t.Errorf("the build of %q is wrong", text)
				}
				times = append(times, time.Since(began))
			}
			slices.Sort(times)
			f.t.Logf("%d builds: the median took %v, the longest %v", len(times), times[len(times)/2], slices.Max(times))
		})
	}
	return func() { cancel(); clients.Wait() }
}

func (f *farm) hasTheNewFact() bool {
	return strings.Contains(f.admin.Quarry("cluster", "quarantines").Expect(f.t, 0).Stdout, "novel")
}

func (f *farm) expectUnraised(why string) {
	f.t.Helper()
	if time.Sleep(longEnough); f.admin.Status().Protocol != old || f.hasTheNewFact() {
		f.t.Fatalf("the cluster has gone on, though %s", why)
	}
}

func TestAClusterIsUpgradedUnderLoad(t *testing.T) {
	f := &farm{t: t, programs: map[int]string{old: harness.Program(t), next: buildNext(t)}}
	f.Cluster = harness.Up(t, "--schedulers=3", "--caches=3", "--builders=3", "--slots=2")
	f.admin = f.client(old)
	schedulers, caches, builders := f.Role("scheduler"), f.Role("cache"), f.Role("builder")
	f.Dismiss(t)
	for _, node := range f.Nodes {
		f.launch(node, old)
	}
	f.AwaitSynced(t)
	w := f.client(next)
	trunk := w.WriteRecipe("build.json", harness.Only(harness.Shell("touch out", nil)))
	before := w.Steps(w.Build(trunk, "--canary").ID)[0]
	stopLoad := f.load()
	defer func() { stopLoad() }()

	t.Log("all but two builders go ahead")
	ahead := slices.Concat(schedulers, caches, builders[:1])
	f.move(next, ahead...)
	f.expectUnraised("two builders are old")
	w.Quarry("build", trunk, "--key=novel").Expect(t, 2, "upgrade every node first")
	canary := w.Steps(w.Build(trunk, "--canary").ID)[0]
	usual := w.Steps(w.Build(trunk).ID)[0]
	if canary.How != "ran" || canary.Builder != builders[0].Name || usual.ID != before.ID {
		t.Fatalf("the canary's step is %+v, and the usual one %+v", canary, usual)
	}

	t.Log("they step back")
	f.move(old, ahead...)

	t.Log("the builders go first, under old schedulers")
	f.move(next, builders...)
	if after := w.Steps(w.Build(trunk).ID)[0]; after.ID != canary.ID || after.How == "ran" {
		t.Fatalf("the canary's result is not used: %+v", after)
	}
	stopLoad()
	stopLoad = f.load()

	t.Log("the others follow, through crashes and a lost disk")
	caches[0].Kill(t)
	f.start(caches[0], next)
	f.move(next, caches[1])
	for i, node := range schedulers {
		if node.Kill(t); i == 1 {
			node.Wipe(t)
		}
		f.start(node, next)
		leader := f.Leader(t)
		leader.Kill(t)
		leader.Restart(t)
		f.AwaitSynced(t)
	}
	caches[2].Kill(t)
	f.expectUnraised("a cache node is down")
	f.start(caches[2], next)
	harness.Await(t, "the new fact", f.hasTheNewFact)
	w.Build(trunk, "--key=novel")

	t.Log("no member can go back now")
	late := f.Leader(t)
	f.stop(late)
	f.launch(late, old).Wait().Expect(t, 1, "too old for the ledger")
	f.start(late, next)
	f.stop(late)
	late.Wipe(t)
	f.launch(late, old).Wait().Expect(t, 1, "too old for the ledger")
	f.start(late, next)
	f.stop(caches[0])
	f.launch(caches[0], old)
	harness.Await(t, "the old cache node to be refused", func() bool {
		return strings.Contains(f.admin.Status().Node(caches[0].Name).Problem, "upgrade it")
	})
	f.move(next, caches[0])

	t.Log("but builders can")
	f.move(old, builders...)
	if after := w.Steps(w.Build(trunk).ID)[0]; after.ID != before.ID || !f.hasTheNewFact() {
		t.Fatalf("the step is %+v, and the new fact is there: %t", after, f.hasTheNewFact())
	}
}
