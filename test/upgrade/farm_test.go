// Package upgrade_test upgrades real clusters, node by node: from the last release to this tree, and from this tree to
// a program that stands for the next release.
package upgrade_test

import (
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/quarrylabs/quarry/internal/version"
	"github.com/quarrylabs/quarry/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// releases are two successive ones.
type releases struct {
	old, next int            // their protocols
	programs  map[int]string // by protocol
}

func fromLastRelease(t *testing.T) releases {
	const old, next = version.Protocol - 1, version.Protocol
	last := harness.ProgramAt(t, harness.LastRelease)
	return releases{old, next, map[int]string{old: last, next: harness.Program(t)}}
}

func toNextRelease(t *testing.T) releases {
	const old, next = version.Protocol, version.Protocol + 1
	program := filepath.Join(t.TempDir(), "quarry")
	build := exec.Command("go", "run", "-C", harness.SourcePath(t, "."), "./test/upgrade/next", program)
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building the next release: %v\n%s", err, output)
	}
	return releases{old, next, map[int]string{old: harness.Program(t), next: program}}
}

// inBoth runs a test for each pair of releases.
func inBoth(t *testing.T, test func(*testing.T, releases)) {
	for name, pair := range map[string]func(*testing.T) releases{
		"from the last release": fromLastRelease, "to the next release": toNextRelease,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, pair(t))
		})
	}
}

type farm struct {
	*harness.Cluster
	t     *testing.T
	admin *harness.Workspace
	releases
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

// found has the older release make a cluster, and leaves that stopped.
func found(t *testing.T, r releases, flags ...string) *farm {
	f := &farm{t: t, releases: r, Cluster: harness.UpWith(t, r.programs[r.old], harness.TempDir(t)+"/farm", flags...)}
	f.admin = f.client(r.old)
	f.Dismiss(t)
	return f
}

func (f *farm) launchAll() {
	for _, node := range f.Nodes {
		f.launch(node, f.old)
	}
	f.AwaitSyncedFor(f.t, f.admin)
}

func (f *farm) awaitRise() {
	f.t.Helper()
	harness.Await(f.t, "the new protocol", func() bool { return f.admin.Status().Protocol == f.next })
}
