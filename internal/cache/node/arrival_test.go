package node_test

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/cache/node"
	"github.com/quarrylabs/quarry/internal/content"
)

func TestARestoredDirectoryIsNotSyncedWhileItHasAnOnlyCopy(t *testing.T) {
	t.Parallel()
	f, data := newFarm(t, 3), noise(1, 100)
	restored, peers := f.nodes[0], f.nodes[1:]
	for _, m := range peers {
		m.diskFull.Store(true)
	}
	_, err := restored.put(data)
	check(t, err)
	restored.stop()
	check(t, node.NoteRestore(restored.fs, restored.config.Dir, nil))
	restored.start()
	eventually(t, "it is intact", func() bool { return restored.record().GetIntact() })
	if restored.record().GetSynced() {
		t.Error("it is synced")
	}
	for _, m := range peers {
		m.diskFull.Store(false)
	}
	restored.awaitSynced()
	if ref := content.RefOf(data); !peers[0].holds(false, ref) && !peers[1].holds(false, ref) {
		t.Error("no peer has the blob")
	}
}
