package blobs

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"pgregory.net/rapid"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/content/contenttest"
)

// A store counts the blobs that are asked of it.
type store struct {
	contenttest.Store
	asked  atomic.Int64
	before func(context.Context) error
	after  func()
}

func (s *store) ask(ctx context.Context, count int, answer func() error) error {
	if s.asked.Add(int64(count)); s.before != nil {
		if err := s.before(ctx); err != nil {
			return err
		}
	}
	if s.after != nil {
		defer s.after()
	}
	return answer()
}

func (s *store) Fetch(ctx context.Context, refs []content.Ref, receive func(content.Ref, []byte) error) error {
	return s.ask(ctx, len(refs), func() error { return s.Store.Fetch(ctx, refs, receive) })
}

func (s *store) Copy(ctx context.Context, ref content.Ref, w io.Writer) error {
	return s.ask(ctx, 1, func() error { return s.Store.Copy(ctx, ref, w) })
}

type fixture struct {
	*Cache
	t     *testing.T
	store *store
}

func open(t *testing.T, budget int64) fixture {
	s := new(store)
	c, err := New(t.TempDir(), s, budget)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return fixture{c, t, s}
}

func noise(seed, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(data)
	return data
}

func (f fixture) put(count, size int) (refs []content.Ref) {
	for i := range count {
		refs = append(refs, f.store.Put(noise(i, size)))
	}
	return refs
}

func (f fixture) check(refs ...content.Ref) {
	f.t.Helper()
	for _, ref := range refs {
		var data bytes.Buffer
		if err := f.Copy(f.t.Context(), ref, &data); err != nil || content.RefOf(data.Bytes()) != ref {
			f.t.Errorf("%v: %d other bytes, %v", ref, data.Len(), err)
		}
	}
}

func (f fixture) onDisk() (paths []string, size int64) {
	paths, _ = filepath.Glob(f.dir + "/*")
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			size += info.Size()
		}
	}
	return paths, size
}

func (f fixture) damage(change func([]byte) []byte) {
	paths, _ := f.onDisk()
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err = errors.Join(err, os.WriteFile(path, change(data), 0o600)); err != nil {
			f.t.Error(err)
		}
	}
}

func flip(data []byte) []byte {
	data[len(data)-1] ^= 1
	return data
}

func TestSumsPassOnlyTheRightBytes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		near := rapid.Custom(func(t *rapid.T) int {
			return max(0, rapid.IntRange(0, 14).Draw(t, "chunk")*chunkBytes+rapid.IntRange(-2, 2).Draw(t, "off"))
		})
		data := noise(1, near.Draw(t, "size")+1)
		var summer Summer
		for part := range slices.Chunk(data, near.Draw(t, "write")+1000) {
			_, _ = summer.Write(part)
		}
		start := min(near.Draw(t, "start"), len(data)-1)
		end := min(start+1+near.Draw(t, "length"), len(data))
		p := make([]byte, end-start)
		read := func() error { return summer.Sums().ReadAt(bytes.NewReader(data), int64(len(data)), p, int64(start)) }
		if err := read(); err != nil || !bytes.Equal(p, data[start:end]) {
			t.Fatalf("other bytes, %v", err)
		}
		data[rapid.IntRange(start, end-1).Draw(t, "rot")] ^= 4
		if err := read(); !errors.Is(err, ErrMismatch) {
			t.Fatalf("rot gave %v", err)
		}
	})
}

func TestADamagedBlobIsFetchedAgain(t *testing.T) {
	for name, change := range map[string]func([]byte) []byte{
		"a flipped bit": flip,
		"cut short":     func(data []byte) []byte { return data[:len(data)/2] },
		"zeros":         func(data []byte) []byte { return make([]byte, len(data)) },
	} {
		t.Run(name, func(t *testing.T) {
			f := open(t, 64<<20)
			refs := append(f.put(20, 1000), f.put(1, batchBytes+1)...)
			f.check(refs...)
			if f.check(refs...); f.store.asked.Load() != int64(len(refs)) {
				t.Errorf("%d fetches of %d sound blobs", f.store.asked.Load(), len(refs))
			}
			f.damage(change)
			f.check(refs...)
		})
	}
}

func TestADamagedBlobThatCannotBeFetchedGivesNoBytes(t *testing.T) {
	f := open(t, 1<<20)
	ref := f.put(1, 1000)[0]
	f.check(ref)
	f.damage(flip)
	f.store.Delete(ref.Digest)
	var data bytes.Buffer
	if err := f.Copy(t.Context(), ref, &data); !errors.As(err, new(*content.MissingError)) || data.Len() > 0 {
		t.Errorf("%d bytes, %v", data.Len(), err)
	}
}

func TestADiskThatKeepsNothingIsAnError(t *testing.T) {
	f := open(t, 1<<20)
	f.store.after = func() { f.damage(flip) }
	if _, err := f.Read(t.Context(), f.put(1, 1000)[0]); !errors.Is(err, ErrDamaged) {
		t.Error(err)
	}
}

func TestTheBudgetBoundsAllButWhatIsHeld(t *testing.T) {
	const budget = 1 << 20
	f := open(t, budget)
	large := f.put(1, 2*budget)
	hold, err := f.Acquire(t.Context(), large)
	if err != nil {
		t.Fatal(err)
	}
	small := f.put(300, 10<<10)
	f.check(small...)
	asked := f.store.asked.Load()
	if f.check(large...); f.store.asked.Load() != asked {
		t.Error("a held blob was evicted")
	}
	hold.Release()
	for _, ref := range small {
		f.check(ref, small[0])
		if _, size := f.onDisk(); size > budget {
			t.Fatalf("%d bytes on the disk", size)
		}
	}
	if again := f.store.asked.Load() - asked; again > int64(len(small)) {
		t.Errorf("%d fetches, so the blob in constant use was evicted", again)
	}
	if paths, _ := f.onDisk(); len(paths) > minPacks {
		t.Errorf("%d packs", len(paths))
	}
}

func TestCallersShareFetchesAndOutliveEachOther(t *testing.T) {
	f := open(t, 1<<30)
	refs := f.put(100, 100)
	first, cancel := context.WithCancel(t.Context())
	begun := make(chan struct{})
	f.store.before = func(ctx context.Context) error {
		if f.store.asked.Load() > int64(len(refs)) {
			return nil
		}
		close(begun)
		<-ctx.Done()
		return ctx.Err()
	}
	var group sync.WaitGroup
	acquire := func(ctx context.Context, want error) {
		group.Go(func() {
			if hold, err := f.Acquire(ctx, slices.Concat(refs, refs)); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			} else if err == nil {
				hold.Release()
			}
		})
	}
	acquire(first, context.Canceled)
	<-begun
	for range 8 {
		acquire(t.Context(), nil)
	}
	cancel()
	group.Wait()
	if f.check(refs...); f.store.asked.Load() != 2*int64(len(refs)) {
		t.Errorf("%d fetches of %d blobs, of which the first round was cancelled", f.store.asked.Load(), len(refs))
	}
}

func TestAllMissingBlobsAreListed(t *testing.T) {
	f := open(t, 1<<30)
	refs := append(f.put(3*batchBlobs, 10), f.put(1, batchBytes+1)...)
	for _, i := range []int{0, batchBlobs, len(refs) - 1} {
		f.store.Delete(refs[i].Digest)
	}
	_, err := f.Acquire(t.Context(), refs)
	if missing, ok := errors.AsType[*content.MissingError](err); !ok || len(missing.Refs) != 3 {
		t.Error(err)
	}
}

func TestOnlyTheRightBytesAreAdopted(t *testing.T) {
	f := open(t, 1<<30)
	for written, adopted := range map[string]bool{"right": true, "wrong": false, "ri": false} {
		hashed := written[:1] + "ight"
		if written == "ri" {
			hashed = "ripe"
		}
		var summer Summer
		_, _ = summer.Write([]byte(hashed))
		ref := content.RefOf([]byte(hashed))
		f.Adopt(ref, summer.Sums(), func() (io.ReadCloser, error) {
			return io.NopCloser(bytes.NewReader([]byte(written))), nil
		})
		if data, err := f.Read(t.Context(), ref); (err == nil) != adopted || adopted && string(data) != written {
			t.Errorf("%s: %q, %v", written, data, err)
		}
	}
	f.check(f.Keep([]byte("in no store")), content.Empty)
}
