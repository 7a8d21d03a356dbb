package node_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestASurplusCopyGoesOnlyOnceAllOwnersHaveTheirs(t *testing.T) {
	t.Parallel()
	f, data := newFarm(t, 4), noise(1, 100)
	ref, order := content.RefOf(data), ordered(f, content.Sum(data))
	third, standIn := f.nodes[order[2]], f.nodes[order[3]]
	third.diskFull.Store(true)
	_, err := standIn.put(data)
	check(t, err)
	for range 5 { // longer than its rest
		never(t, "the stand-in has shed its copy", func() bool { return !standIn.holds(false, ref) })
	}
	third.diskFull.Store(false)
	eventually(t, "the stand-in sheds its copy", func() bool { return !standIn.holds(false, ref) })
	if slices.ContainsFunc(order[:3], func(owner int) bool { return !f.nodes[owner].holds(false, ref) }) {
		t.Error("an owner lacks the blob")
	}
}

// Its stored cursor is past the only other copy, which was there before the stand-in's own.
func TestAStandInWithAnOldDiskTakesBackWhatNoOwnerHasCopied(t *testing.T) {
	t.Parallel()
	f, data := newFarm(t, 5), noise(1, 100)
	order := ordered(f, content.Sum(data))
	standIn := f.nodes[order[3]]
	f.nodes[order[1]].diskFull.Store(true)
	f.nodes[order[2]].diskFull.Store(true)
	_, err := f.nodes[order[0]].put(data)
	check(t, err)
	never(t, "a node copies what it does not own", func() bool { return standIn.holds(false, content.RefOf(data)) })
	standIn.stop()
	standIn.fs = standIn.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	standIn.start()
	eventually(t, "it is intact", func() bool { return standIn.record().GetIntact() })
	if !standIn.holds(false, content.RefOf(data)) {
		t.Error("it is intact, and the blob has one copy")
	}
}

func TestWhatCompressesIsSentAndCopiedCompressed(t *testing.T) {
	t.Parallel()
	f := newFarm(t, 3)
	lines := func(size int) []byte { return bytes.Repeat(noise(size, 50), size/50) }
	tr := newTree(slices.Concat(lines(2*chunk.Bytes), noise(1, 100_000), lines(5*chunk.Bytes)), lines(chunk.Bytes-50))
	tr.upload(t, f.client(patient))
	var sent int64
	for _, m := range f.nodes {
		m.awaitHolds(tr.refs...)
	}
	tr.verify(t, f.client(patient))
	for _, m := range f.nodes {
		sent += m.sent.Load()
	}
	if f.received() > chunk.Bytes*3/4 || sent > chunk.Bytes*3/4 {
		t.Errorf("the nodes received %d bytes, and sent %d", f.received(), sent)
	}
}

func TestAFrameThatIsNotItsBlobIsRefused(t *testing.T) {
	t.Parallel()
	m, plain := newFarm(t, 1).nodes[0], make([]byte, 10_000)
	digest, frame := content.Sum(plain), chunk.Pack(plain)
	for name, c := range map[string]struct {
		data []byte
		size int64
	}{
		"too long": {frame, 9_999}, "too short": {frame, 10_001}, "cut": {frame[:len(frame)-1], 10_000},
		"of other bytes": {chunk.Pack(bytes.Repeat([]byte{1}, 10_000)), 10_000},
		"huge":           {frame, 1 << 40}, "negative": {frame, -1},
	} {
		request := &wire.WriteRequest{Digests: digest[:], Blobs: [][]byte{c.data}, Sizes: []int64{c.size}}
		if _, err := m.direct.Write(t.Context(), request); status.Code(err) != codes.InvalidArgument {
			t.Errorf("a frame that is %s: %v", name, err)
		}
	}
}

func TestARestartThatHasMissedNothingListsNothing(t *testing.T) {
	t.Parallel()
	f := newFarm(t, 5)
	m := f.nodes[0]
	restart := func() int64 {
		m.stop()
		before := f.received()
		m.start()
		m.awaitSynced()
		return f.received() - before
	}
	empty := restart()
	newTree(files(1, 4000, 10)...).upload(t, f.client(patient))
	// Once all have caught up. A census of 300 blobs would be more.
	eventually(t, "a restart costs what an empty node's does", func() bool { return restart() < empty+40_000 })
}
