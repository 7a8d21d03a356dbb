package views

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/sandbox/waits"
)

// A distant store takes a while for each fetch, but less than voids a run.
type distant struct{ content.Store }

func (d distant) Fetch(ctx context.Context, refs []content.Ref, receive func(content.Ref, []byte) error) error {
	time.Sleep(waits.Limit / 4)
	return d.Store.Fetch(ctx, refs, receive)
}

func tenFiles() files {
	all := files{}
	for i := range 10 {
		all[fmt.Sprint(i)] = fmt.Sprint("text ", i)
	}
	return all
}

func TestWaitsForTheCacheCountTogether(t *testing.T) {
	f := mount(t, func(store content.Store) content.Store { return distant{store} })
	f.longestWait = waits.Limit
	v := f.inputs(tenFiles())
	if f.shell("cat " + v.Name() + "/* || true"); !errors.Is(v.Settle(), ErrStalled) {
		t.Errorf("the view has %v", v.Err())
	}
}

func TestNoReadOfACheckedViewWaitsForTheCache(t *testing.T) {
	f := mount(t, nil)
	v := f.inputs(tenFiles())
	must(t, v.Await(""))
	f.rot()
	must(t, v.Check())
	if f.shell("cat " + v.Name() + "/*"); len(v.Waits()) > 0 {
		t.Errorf("it waited %v", v.Waits())
	}
}

func TestAnothersWaitDoesNotVoidARunThatHasNotBegun(t *testing.T) {
	f, g := mountGated(t, false)
	f.longestWait = time.Millisecond
	reader, next := f.inputs(files{"a": "text"}), f.inputs(files{"a": "text", "b": "more"})
	awaited := make(chan error)
	go func() { awaited <- next.Await("") }()
	eventually(t, func() bool { return next.readyAt.Load() == notYet })
	f.shell("cat " + reader.Name() + "/a || true")
	close(g.opened)
	if err := errors.Join(<-awaited, next.Err()); err != nil || !errors.Is(reader.Err(), ErrStalled) {
		t.Errorf("the reader has %v, and the next run %v", reader.Err(), err)
	}
}

// A hung host tells of its first read, and finishes none until its context ends.
type hung struct {
	host
	ctx     context.Context
	reading context.CancelFunc
}

func (h hung) ReadAt(path string, ref content.Ref, p []byte, offset int64) error {
	h.reading()
	<-h.ctx.Done()
	return h.host.ReadAt(path, ref, p, offset)
}

func TestEachPulseIsLateWhileAReadOfTheDiskHangs(t *testing.T) {
	f := mount(t, nil)
	read, reading := context.WithCancel(t.Context())
	defer reading()
	v, err := f.Root(t.Context(), f.tree(files{"usr/cc": "tool"}), hung{ctx: t.Context(), reading: reading})
	must(t, err)
	f.shell("cat " + v.Name() + "/usr/cc >/dev/null 2>&1 &")
	<-read.Done()
	for range 2 {
		began := time.Now()
		if f.shell("stat -f ."); time.Since(began) < waits.Limit {
			t.Error("the server seemed to keep up")
		}
	}
}
