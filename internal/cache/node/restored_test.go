package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/cache/node"
	"github.com/quarrylabs/quarry/internal/cache/repair"
	"github.com/quarrylabs/quarry/internal/content"
)

func TestARestoredDirectoryIsCollectedOnlyOnceTheHorizonHasPassedItsArrival(t *testing.T) {
	t.Parallel()
	f := newFarm(t, 1)
	m, tr := f.nodes[0], newTree(noise(1, 100), noise(2, 100))
	f.tell(2, 0)
	tr.upload(t, f.client(patient))
	m.stop()
	check(t, node.NoteRestore(m.fs, "/data", nil))
	m.start()
	m.probe(0)
	m.tell(20, 20)
	m.awaitSynced()
	for range 5 { // several turns of the collector
		time.Sleep(repair.Interval)
		if !m.holds(false, tr.refs...) {
			t.Fatal("it was collected by a horizon from before its arrival")
		}
	}
	period := uint32(20)
	eventually(t, "the dead are collected", func() bool {
		period++
		m.tell(period, period)
		return !slices.ContainsFunc(tr.refs, func(ref content.Ref) bool { return m.holds(false, ref) })
	})
}
