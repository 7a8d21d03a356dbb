package node_test

import (
	"testing"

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
