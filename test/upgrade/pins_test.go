package upgrade_test

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/version"
	"github.com/quarrylabs/quarry/test/harness"
)

func (f *farm) rollSchedulers(protocol int, settings map[string]any) {
	for _, node := range f.Role("scheduler") {
		f.Configure(f.t, node, settings)
		f.move(protocol, node)
	}
}

func TestPinsOfTheLastReleaseComeThroughWhole(t *testing.T) {
	t.Parallel()
	f := found(t, fromLastRelease(t), "--schedulers=3", "--caches=3", "--builders=1", "--slots=4", "--retention=5s")
	f.launchAll()
	w := f.client(f.old)
	roll := f.rollSchedulers
	kinds := harness.NewKinds(w)
	w.OutlastRetention()
	roll(f.old, map[string]any{"retention": "1h"})
	kinds.Pin()

	t.Log("new schedulers renew them under the old protocol, and step back")
	roll(f.next, map[string]any{"retention": "5s"})
	w.OutlastRetention()
	kinds.ExpectSame("under new schedulers")
	roll(f.next, map[string]any{"retention": "1h"})
	roll(f.old, nil)
	kinds.ExpectSame("after a step back")

	t.Log("the upgrade ends with too little memory to list the large build again")
	roll(f.next, map[string]any{"memory_bytes": harness.LittleMemory})
	kinds.Disturb()
	roll(f.next, map[string]any{"retention": "5s"})
	f.move(f.next, slices.Concat(f.Role("cache"), f.Role("builder"))...)
	f.awaitRise()
	w.OutlastRetention()
	kinds.ExpectSame("after the upgrade")
}

// Release 0.8 stored no list of what a pin keeps. Its cluster is stopped, and skips two releases.
func TestPinsOfReleaseEightGetTheirLists(t *testing.T) {
	t.Parallel()
	const eighth = 8
	programs := map[int]string{eighth: harness.ProgramAt(t, "da274770"), version.Protocol: harness.Program(t)}
	f := found(t, releases{eighth, version.Protocol, programs},
		"--schedulers=3", "--caches=3", "--builders=1", "--slots=4", "--retention=5s")
	f.launchAll()
	w := f.client(f.old)
	w.Program = harness.ProgramAt(t, harness.NinthRelease) // no later client speaks to 0.8
	roll := f.rollSchedulers
	kinds := harness.NewKinds(w)
	w.OutlastRetention()
	roll(f.old, map[string]any{"retention": "1h"})
	kinds.Pin()

	t.Log("this release starts with too little memory to list the large build")
	for _, node := range f.Nodes {
		node.Kill(t)
	}
	for _, node := range f.Nodes {
		if node.Role == "scheduler" {
			f.Configure(t, node, map[string]any{"memory_bytes": harness.LittleMemory})
		}
		f.launch(node, f.next)
	}
	f.admin, w.Program = f.client(f.next), harness.ProgramAt(t, harness.LastRelease)
	w.Omitted = regexp.MustCompile(`"route":"[^"]*",`) // the one field that the client of 0.9 does not print
	f.AwaitSynced(t)
	f.awaitRise()
	kinds.Disturb()
	roll(f.next, map[string]any{"retention": "5s"})
	harness.Await(t, "the pin to be named", func() bool {
		status := w.Status()
		isStuck := func(pin harness.Pin) bool { return pin.Name == "large" && strings.Contains(pin.Problem, "memory") }
		return strings.Contains(status.Node(status.Leader).Problem, `"large"`) && slices.ContainsFunc(w.Pins(), isStuck)
	})
	roll(f.next, map[string]any{"memory_bytes": 8 * harness.LittleMemory})
	w.OutlastRetention()

	t.Log("with its list, that is enough")
	roll(f.next, map[string]any{"memory_bytes": harness.LittleMemory})
	w.OutlastRetention()
	kinds.ExpectSame("after the upgrade")
}
