package shard

import (
	"context"
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/content/contenttest"
	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/recipe/seal"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

var errRests = errors.New("the evaluation waits for a builder")

// An eagerRuntime never blocks.
type eagerRuntime struct {
	contenttest.Store
	slept time.Duration
}

func (*eagerRuntime) Wake()                      {}
func (*eagerRuntime) Wait(context.Context) error { return errRests }

func (*eagerRuntime) Compute(_ context.Context, work func()) error {
	work()
	return nil
}

func (r *eagerRuntime) Sleep(_ context.Context, duration time.Duration) error {
	r.slept += duration
	return nil
}

// A loneRecipe is the seal.Files of a recipe without sources.
type loneRecipe string

func (loneRecipe) Locate(_ context.Context, path string) (string, error)     { return path, nil }
func (r loneRecipe) Read(context.Context, string) ([]byte, error)            { return []byte(r), nil }
func (loneRecipe) Resolve(context.Context, []string) ([]content.Node, error) { return nil, nil }

func TestLedgerThatCannotBeReadForAMomentFailsNoBuild(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	shortage := errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsRead {
			return syscall.EMFILE
		}
		return nil
	})}
	d, err := disk.Lock(errorfs.Wrap(vfs.NewMem(), &shortage), "ledger")
	must(err)
	defer d.Close()
	h := &host{t: t, ledger: state.New(d)}
	must(errors.Join(d.Open(), h.ledger.Load()))
	h.Shard = New(Config{Ledger: h.ledger, Processors: 1, MemoBytes: 1 << 20, BuildsBytes: 1 << 30, MaxBuildBytes: 1 << 30}, h)
	h.elect()

	runtime, bundle := new(eagerRuntime), new(content.Bundle)
	const text = `{"steps": {"s": {"run": ["true"], "outputs": {"out": "out"}}}, "outputs": {"out": "s^out"}}`
	recipe, _, err := seal.NewSealer(loneRecipe(text), bundle).Seal(t.Context(), "build.json")
	must(err)
	_, err = runtime.Upload(t.Context(), bundle, []content.Ref{recipe.Ref})
	must(err)
	record := h.accept("a")
	record.Request = &wire.BuildRequest{Recipe: wire.FromRef(recipe.Ref)}
	h.Receive(h.stream, &Orders{Assigned: []*wire.Build{record}})
	run := func() {
		e := h.started[len(h.started)-1]
		e.request.Images = map[string]content.Digest{"default": step.StampImage(content.Digest{})}
		if result, err := e.Run(t.Context(), runtime); !errors.Is(err, errRests) {
			e.Finish(result, err)
		}
	}

	// Any look at the trace must now read a table that nobody has opened.
	must(d.Ingest(1, func(_ int, set func(key, value []byte) error) error {
		return errors.Join(set([]byte{disk.PrefixTrace}, nil), set([]byte{disk.PrefixTrace + 1}, nil))
	}))
	shortage.On()
	run()
	shortage.Off()
	for report := h.Next(h.stream); report != nil; report = h.Next(h.stream) {
		for _, update := range report.Updates {
			if update.Error != "" || update.Result != nil {
				t.Fatalf("the build has ended: %+v", update)
			}
		}
	}
	if len(h.started) != 2 || runtime.slept == 0 {
		t.Fatalf("there were %d evaluations, with pauses of %v", len(h.started), runtime.slept)
	}
	if run(); len(h.wanted()) != 1 {
		t.Error("the step is not wanted")
	}
}

func (r *eagerRuntime) AwaitTurn(ctx context.Context) error { return r.Sleep(ctx, TickInterval) }
