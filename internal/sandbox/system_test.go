package sandbox

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/sandbox/image"
	"github.com/quarrylabs/quarry/internal/testkit"
)

// withSystemFile starts a sandbox that has one more system file.
func withSystemFile(t *testing.T) (f fixture, path string) {
	system, err := os.MkdirTemp("/var/tmp", "system")
	must(t, err)
	t.Cleanup(func() { must(t, os.RemoveAll(system)) })
	must(t, os.WriteFile(system+"/file", nil, 0o644))
	return start(t, Config{System: append(image.SystemPaths(), system)}), system + "/file"
}

func TestOneImageShowsStepsOneTimeOfASystemFile(t *testing.T) {
	testkit.KnownBug(t, "system-times-and-locks", "under one image")
	f, path := withSystemFile(t)
	look := func() (image.Version, string) {
		w, err := image.Watch(t.Context(), image.Options{Paths: []string{path}, CacheDir: t.TempDir()})
		must(t, err)
		_, output := f.run(f.shell("stat -c %Y " + path))
		return w.Version(), output
	}
	before, first := look()
	must(t, os.Chtimes(path, time.Unix(5, 0), time.Unix(5, 0)))
	if after, second := look(); after.Digest == before.Digest && first != second {
		t.Errorf("steps saw %s and %s under one image", first, second)
	}
}

func TestAStepsLockOnASystemFileIsItsOwn(t *testing.T) {
	testkit.KnownBug(t, "system-times-and-locks", "met its neighbour's lock")
	f, path := withSystemFile(t)
	neighbour := f.background(f.shell("flock " + path + " sh -c 'echo; sleep 1000'"))
	_, output := f.run(f.shell("flock -n " + path + " echo free"))
	if neighbour.cancel(); !errors.Is(<-neighbour.ended, context.Canceled) {
		t.Fatal("the neighbour did not survive")
	}
	if output != "free" {
		t.Errorf("a step met its neighbour's lock, and printed %q", output)
	}
}
