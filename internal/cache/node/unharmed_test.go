package node_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestBesideADeadPeerANodeTellsARestartFromALoss(t *testing.T) {
	f, data := newFarm(t, 3), noise(1, 10_000)
	m, held, other := f.nodes[0], content.Sum(data), content.Sum([]byte("other"))
	_, err := m.put(data)
	check(t, err)
	f.nodes[1].stop()
	f.nodes[2].stop()
	expect := func(after string, digest content.Digest, unharmed bool) {
		t.Helper()
		m.probe(0)
		response, err := m.direct.Has(t.Context(), &wire.HasRequest{Digests: digest[:], Verify: true})
		if check(t, err); response.GetIntact() || response.GetUnharmed() != unharmed {
			t.Errorf("after %s, it says %v", after, response)
		}
	}
	m.stop()
	m.start()
	expect("a restart", other, true)
	m.rot(0.5)
	expect("rot in that blob", held, false)
	expect("rot in another", other, true)
	m.wipe()
	expect("the loss of its disk", other, false)
	m.stop()
	m.start()
	expect("that and a restart", other, false)
}

func TestASchedulersTallyShowsADiskThatWasRolledBack(t *testing.T) {
	t.Parallel()
	f, other := newFarm(t, 3), content.Sum([]byte("other"))
	m := f.nodes[0]
	f.nodes[1].stop()
	ask := func(last *wire.ProbeResponse) *wire.ProbeResponse {
		request := &wire.ProbeRequest{Tally: last.GetTally(), TalliedBy: last.GetIncarnation()}
		answer, err := m.keeper.Probe(t.Context(), request, grpc.WaitForReady(true))
		check(t, err)
		return answer
	}
	image, first := m.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}), ask(nil)
	_, err := m.put(noise(1, 100))
	check(t, err)
	last := first
	for ; last.GetTally() == first.GetTally(); time.Sleep(100 * time.Millisecond) {
		last = ask(last)
	}
	crashed := m.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	for _, disk := range []*vfs.MemFS{crashed, image} {
		m.stop()
		m.fs = disk
		m.start()
		m.probe(0)
		ask(last)
		answer, err := m.direct.Has(t.Context(), &wire.HasRequest{Digests: other[:]}, grpc.WaitForReady(true))
		if check(t, err); answer.GetUnharmed() != (disk == crashed) {
			t.Errorf("it says %v, and was rolled back: %v", answer, disk == image)
		}
	}
}
