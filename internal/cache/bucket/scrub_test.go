package bucket

import (
	"bytes"
	"testing"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
)

func TestARestartedNodeWatchesWhatWasStoredBefore(t *testing.T) {
	for name, spoil := range map[string]func(map[string][]byte, string){
		"deletion": func(objects map[string][]byte, key string) { delete(objects, key) },
		"rot":      func(objects map[string][]byte, key string) { objects[key][0] ^= 1 },
	} {
		b := serve(t)
		ref, data := randomBlob(100)
		check(t, write(t, open(t, b.settings), ref, data))
		s := open(t, b.settings)
		scrub := func() uint64 {
			s.findDeleted(t.Context())
			s.findDamaged(t.Context())
			return s.Losses()
		}
		sound := scrub()
		b.change(func() { spoil(b.objects, s.keyNow(ref)) })
		if spoiled, later := scrub(), scrub(); sound != 0 || spoiled == 0 || later != spoiled {
			t.Errorf("it counts %d losses before the %s, %d after it, and then %d", sound, name, spoiled, later)
		}
	}
}

func TestAnObjectThatIsCutBetweenChunksIsNoGoodCopy(t *testing.T) {
	b := serve(t)
	s := open(t, b.settings)
	ref, data := b.plant(s, 6*chunk.Bytes, now-1, now)
	b.change(func() { b.objects[s.keyNow(ref)] = b.objects[s.keyNow(ref)][:5*frameBytes] })
	if check(t, s.Collect(t.Context(), now)); !keep(t, s, ref, now) || !bytes.Equal(read(t, s, ref), data) {
		t.Error("the whole copy is gone")
	}
}
