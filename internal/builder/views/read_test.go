package views

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/testkit"
)

// A gate is a store that notes what is asked of it, and that can stall.
type gate struct {
	content.Store
	mu     sync.Mutex
	asked  map[content.Ref]int
	opened chan struct{}
}

func mountGated(t *testing.T, open bool) (*fixture, *gate) {
	g := &gate{asked: map[content.Ref]int{}, opened: make(chan struct{})}
	if open {
		close(g.opened)
	}
	return mount(t, func(store content.Store) content.Store { g.Store = store; return g }), g
}

func (g *gate) Fetch(ctx context.Context, refs []content.Ref, receive func(content.Ref, []byte) error) error {
	select {
	case <-g.opened:
	case <-ctx.Done():
		return ctx.Err()
	}
	err := g.Store.Fetch(ctx, refs, receive)
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, ref := range refs {
		g.asked[ref]++
	}
	return err
}

func eventually(t *testing.T, holds func() bool) {
	t.Helper()
	testkit.Returns(t, func() {
		for !holds() && t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
	})
}

func (f *fixture) expect(v *View, path string) {
	f.t.Helper()
	if got, err := f.look(v, path); err != nil || got != describe(f.store, v.tree, path) || v.Err() != nil {
		f.t.Errorf("%s is %.80q, %v; the view has %v", path, got, err, v.Err())
	}
}

func (f *fixture) rot() {
	packs, _ := filepath.Glob(f.packs + "/*")
	for _, pack := range packs {
		data, err := os.ReadFile(pack)
		must(f.t, errors.Join(err, os.WriteFile(pack, []byte(strings.ToUpper(string(data))), 0o600)))
	}
}

func TestFilesHaveFixedAttributes(t *testing.T) {
	f := mount(t, nil)
	v := f.inputs(files{"a": "same", "d/a": "same", "d/run": "#!/bin/sh\necho ran", "l": "->a",
		"large": strings.Repeat("0123456789", 70_001)})
	want := "755 4096 1 946684800 946684800 946684800\n644 4 1 946684800 946684800 946684800\n" +
		"777 1 1 946684800 946684800 946684800\nran\ntwo files\nread-only"
	script := `cat a l >/dev/null; stat -c '%a %s %h %X %Y %Z' d a l; d/run
		[ a -ef d/a ] || echo two files; touch a 2>/dev/null || echo read-only`
	if got := f.shell("cd " + v.Name() + " && " + script); got != want {
		t.Errorf("got\n%s\nwant\n%s", got, want)
	}
	f.expect(v, "large")
}

// Tools compare these numbers to see whether a file was replaced.
func TestAnInodeNumberOutlastsTheKernelsMemory(t *testing.T) {
	f := mount(t, nil)
	v := f.inputs(files{"d/a": "text"})
	script := "stat -c %i " + v.Name() + "/d " + v.Name() + "/d/a"
	before := f.shell(script)
	f.kernel.EntryNotify(1, v.Name())
	eventually(t, func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		return len(f.inodes) == 1 && len(f.files) == 0
	})
	if after := f.shell(script); after != before {
		t.Errorf("%q became %q", before, after)
	}
}

func TestRotIsFetchedAgain(t *testing.T) {
	f := mount(t, nil)
	v := f.inputs(files{"a": "text"})
	must(t, v.Await(""))
	f.rot()
	f.expect(v, "a")
}

func TestAFailedReadVoidsOnlyTheRunsThatCouldHaveMadeIt(t *testing.T) {
	f := mount(t, nil)
	all := files{"a": "rots", "far/b": "lost"}
	reader, twin, other := f.inputs(all), f.inputs(files{"a": "rots"}), f.inputs(files{"b": "rots", "a": "sound"})
	must(t, twin.Await(""))
	must(t, reader.Await(""))
	f.rot()
	f.store.Delete(content.Sum([]byte("rots")))
	if got := f.shell("cat " + reader.Name() + "/a 2>/dev/null || echo passed over"); got != "passed over" {
		t.Errorf("read %q", got)
	}
	for _, v := range []*View{reader, twin} {
		if !errors.As(v.Err(), new(*content.MissingError)) {
			t.Fatalf("the view has %v", v.Err())
		}
		<-v.Void().Done()
		v.Release()
	}
	f.expect(other, "a")
	f.expect(f.inputs(all), "a") // which has put the blob back
}

func TestAllMissingFilesAreNamedAtOnce(t *testing.T) {
	f := mount(t, nil)
	tree := f.tree(files{"a": "one", "far/b": "two", "c": "here"})
	f.store.Delete(content.Sum([]byte("one")))
	f.store.Delete(content.Sum([]byte("two")))
	v, err := f.Inputs(t.Context(), tree)
	must(t, err)
	err = v.Await("")
	if missing, ok := errors.AsType[*content.MissingError](err); !ok || len(missing.Refs) != 2 {
		t.Error(err)
	}
}

func TestAStalledCacheHoldsUpOnlyItsReaders(t *testing.T) {
	f, g := mountGated(t, false)
	ctx, kill := context.WithCancel(t.Context())
	killed, err := f.Inputs(ctx, f.tree(files{"a": "text"}))
	must(t, err)
	f.cache.Keep([]byte("at hand"))
	waiting, other := f.inputs(files{"a": "text", "b": ""}), f.inputs(files{"c": "at hand"})
	if f.expect(waiting, ""); waiting.Stalled() {
		t.Error("stalled before any read")
	}
	var reading sync.WaitGroup
	reading.Go(func() { f.expect(waiting, "a") })
	eventually(t, waiting.Stalled)
	if f.expect(other, "c"); other.Stalled() {
		t.Error("a run that waits for nothing is stalled")
	}
	kill() // the read was being made on its behalf
	<-killed.Void().Done()
	close(g.opened)
	if reading.Wait(); waiting.Stalled() {
		t.Error("still stalled")
	}
}

func TestKillingARunEndsItsRead(t *testing.T) {
	f, _ := mountGated(t, false)
	ctx, kill := context.WithCancel(t.Context())
	v, err := f.Inputs(ctx, f.tree(files{"a": "text"}))
	must(t, err)
	go func() {
		eventually(t, v.Stalled)
		kill()
	}()
	testkit.Returns(t, func() { _, err = f.look(v, "a") })
	if err == nil || !errors.Is(v.Err(), context.Canceled) {
		t.Errorf("the read gave %v, and the view has %v", err, v.Err())
	}
}

type host struct{ err error }

func (host) Holds(path string, _ content.Ref) bool { return strings.HasPrefix(path, "usr/") }

func (h host) ReadAt(_ string, _ content.Ref, p []byte, _ int64) error {
	copy(p, "tool")
	return h.err
}

func TestARootReadsTheHostAndKeepsItsName(t *testing.T) {
	f, g := mountGated(t, true)
	tree, changed := f.tree(files{"usr/cc": "tool", "etc/passwd": "fixed"}), errors.New("changed")
	void, err := f.Root(t.Context(), tree, host{changed})
	must(t, err)
	if _, err := f.look(void, "usr/cc"); err == nil || !errors.Is(void.Err(), changed) {
		t.Errorf("the read gave %v, and the view has %v", err, void.Err())
	}
	void.Release()
	other, err := f.Root(t.Context(), f.tree(files{"usr/cc": "else", "etc/passwd": "fixed"}), nil)
	must(t, err)
	f.expect(other, "usr/cc")
	v, err := f.Root(t.Context(), tree, host{})
	must(t, err)
	f.expect(v, "usr/cc")
	f.expect(v, "etc/passwd")
	g.mu.Lock()
	defer g.mu.Unlock()
	if v.Name() != void.Name() || other.Name() == v.Name() || g.asked[content.RefOf([]byte("tool"))] > 0 {
		t.Errorf("the names are %s, %s and %s, and the store was asked for %v",
			void.Name(), other.Name(), v.Name(), g.asked)
	}
}

func TestARunIsVoidOnceTheConnectionHasEnded(t *testing.T) {
	f := mount(t, nil)
	v := f.inputs(files{"a": "text"})
	f.expect(v, "a")
	must(t, f.helper.Kill())
	eventually(t, func() bool { return errors.Is(v.Err(), ErrDisconnected) })
}
