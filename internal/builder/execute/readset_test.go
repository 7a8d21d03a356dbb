package execute

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/builder/views"
	"github.com/quarrylabs/quarry/internal/content"
)

// A readsAsBefore generator reads the file that "which" names, and passes over any failure.
type readsAsBefore struct {
	*rig
	sample []content.Mount
	runs   int
	stores bool // its sample, before its files are released
}

func unread() string { return strings.Repeat("x", 32<<20) }

// newReadsAsBefore returns a builder that has seen nothing, with the sample of another.
func newReadsAsBefore(t *testing.T, m mode, store content.Store) *readsAsBefore {
	first := &readsAsBefore{rig: m.newRig(t, 1<<30)}
	if first.views == nil {
		t.Skip("it takes /dev/fuse")
	}
	attempt, err := first.generate("usual")
	if err != nil || len(attempt.Sample) != 1 {
		t.Fatalf("got the sample %v, and %v", attempt.Sample, err)
	}
	attempt.StoreSample(t.Context())
	h := &readsAsBefore{rig: m.openRig(t, Config{CacheBytes: 1 << 30, Store: store}), sample: attempt.Sample}
	h.blobs.Keep(first.bytes(attempt.Sample[0].Node.Ref))
	return h
}

func (h *readsAsBefore) inputs(which string) []content.Mount {
	return h.mounts(files{"which": which, "usual": "as ever", "other": "news", "unread": unread()})
}

func (h *readsAsBefore) generate(which string, lost ...string) (*Attempt, error) {
	command := shell(`echo '{"steps":{}}' >recipe; cat $(cat which) >out || echo no >out`, "out")
	command.Outputs = append(command.Outputs, command.Outputs[0])
	command.Outputs[1].Name, command.Outputs[1].Path, command.Outputs[1].Recipe = "recipe", "recipe", true
	task := h.taskOf(command, h.inputs(which))
	for _, data := range lost {
		h.store.Delete(content.Sum([]byte(data)))
	}
	task.Sample, h.runs = h.sample, 0
	attempt, err := h.Run(h.Context(), task, Hooks{Starting: func() { h.runs++; call(h.starting) }})
	if h.stores {
		attempt.StoreSample(h.Context())
	}
	attempt.Release()
	return attempt, err
}

func (h *readsAsBefore) expect(which, want string, lost ...string) {
	h.Helper()
	attempt, err := h.generate(which, lost...)
	if err != nil {
		h.Fatal(err)
	} else if got := string(h.bytes(attempt.Outputs[0].Ref)); got != want {
		h.Errorf("got %q, want %q", got, want)
	}
}

func TestAGeneratorWaitsOnlyForWhatItReads(t *testing.T) {
	inEachMode(t, func(t *testing.T, m mode) {
		h := newReadsAsBefore(t, m, nil)
		if h.expect("usual", "as ever", unread(), "news"); h.runs != 1 {
			t.Error("runs:", h.runs)
		}
		if _, err := h.generate("other", unread(), "news"); !errors.As(err, new(*content.MissingError)) {
			t.Errorf("it passed over a lost file, and got %v", err)
		}
		h.expect("other", "news", unread())
	})
}

// With the builder's packs emptied and the store without the file, only the kernel can have its bytes.
func TestAGeneratorStartsWithItsReadSetInTheKernel(t *testing.T) {
	h := newReadsAsBefore(t, mode(*chosenMode), nil)
	h.starting = func() {
		h.store.Delete(content.Sum([]byte("as ever")))
		packs, _ := filepath.Glob(h.config.Dir + "/blobs/pack*")
		for _, pack := range packs {
			if err := os.Truncate(pack, 0); err != nil {
				t.Error(err)
			}
		}
	}
	h.expect("usual", "as ever")
}

func TestAPrefetchWithASampleTakesOnlyItsReadSet(t *testing.T) {
	h := newReadsAsBefore(t, mode(*chosenMode), nil)
	has := func(data string) bool { return h.blobs.Peek(content.RefOf([]byte(data)), nil, 0) }
	unstored := []content.Mount{{Path: readSetName, Node: content.File(content.RefOf([]byte("usual\x00")), false)}}
	for _, sample := range [][]content.Mount{unstored, h.sample} {
		if err := h.Prefetch(t.Context(), h.inputs("usual"), sample, func() {}); err != nil || has(unread()) {
			t.Fatalf("it fetched the whole tree, or gave %v", err)
		}
	}
	if left := h.leftToReadAhead(); !has("as ever") || len(left) > 0 {
		t.Errorf("the read set has not been fetched, or %v not read", left)
	}
}

func TestAGeneratorsFirstRunLeavesItsViewReadyForTheSecond(t *testing.T) {
	h := &readsAsBefore{rig: newRig(t, 1<<30), stores: true}
	if h.views == nil {
		t.Skip("it takes /dev/fuse")
	} else if _, err := h.generate("usual"); err != nil {
		t.Fatal(err)
	} else if left := h.leftToReadAhead(); len(left) > 0 {
		t.Errorf("the second would wait for %v", left)
	}
}

// leftToReadAhead returns the files that the usual run would have read before its start.
func (h *readsAsBefore) leftToReadAhead() (left []string) {
	inputs, err := h.trees.Load(h.Context(), h.inputs("usual"))
	if err != nil {
		h.Fatal(err)
	}
	view, err := h.views.Inputs(h.Context(), inputs.Root)
	if err != nil {
		h.Fatal(err)
	}
	defer view.Release()
	view.ReadAhead("usual\x00which\x00", func(r views.Reading) bool { left = r.Files; return false })
	return left
}

func TestAGeneratorThatLeavesItsReadSetWhileTheCacheStallsRunsAgain(t *testing.T) {
	opened := make(chan struct{})
	h := newReadsAsBefore(t, mode(*chosenMode), heldStore{opened: opened})
	h.blobs.Keep([]byte("other"))
	h.blobs.Keep([]byte("as ever"))
	go func() { // only a second run asks for the large file, which a heldStore does not hold back
		for large := content.RefOf([]byte(unread())); t.Context().Err() == nil && !h.blobs.Peek(large, nil, 0); {
			time.Sleep(10 * time.Millisecond)
		}
		close(opened)
	}()
	if h.expect("other", "news"); h.runs != 2 {
		t.Error("runs:", h.runs)
	}
}
