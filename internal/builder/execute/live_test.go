package execute

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/sandbox/image"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestALockOnASystemFileReachesNoStep(t *testing.T) {
	testkit.Need(t, "flock")
	script := ": >out"
	for _, path := range []string{"/usr/bin", "/usr/bin/env", "/etc/ld.so.cache"} {
		if file, err := os.Open(path); err == nil {
			defer file.Close()
			if err := unix.Flock(int(file.Fd()), unix.LOCK_SH); err != nil {
				t.Fatal(err)
			}
			script += fmt.Sprintf("; flock -n 3 3<%s || echo %[1]s >>out", path)
		}
	}
	inEachMode(t, func(t *testing.T, m mode) {
		if busy := m.newRig(t, 1<<30).text(shell(script, "out")); busy != "" {
			t.Errorf("the step found locks on %q", busy)
		}
	})
}

func TestWhatTheSandboxAddsToTheSystemHasFixedTimes(t *testing.T) {
	inEachMode(t, func(t *testing.T, m mode) {
		got := m.newRig(t, 1<<30).text(shell("stat -c %Y / /etc /etc/passwd | uniq >out", "out"))
		if got != fmt.Sprintln(sandbox.FixedTime) {
			t.Errorf("the step saw %s", got)
		}
	})
}

func TestTimesAndModesThatStepsSeeArePartOfTheImage(t *testing.T) {
	dir := t.TempDir()
	tool := dir + "/tool"
	imageAfter := func(changes ...error) content.Digest {
		watcher, err := image.Watch(t.Context(), image.Options{Paths: []string{dir}, CacheDir: t.TempDir()})
		if err = errors.Join(append(changes, err)...); err != nil {
			t.Fatal(err)
		}
		system := watcher.Current()
		current := func() *image.System { return system }
		e, err := Open(Config{Dir: t.TempDir(), CacheBytes: 1 << 30, NoFuse: true, System: current})
		if err != nil {
			t.Fatal(err)
		}
		defer e.Close()
		return e.Image(system.Tree.Digest)
	}
	touch := func(seconds int64) error { return os.Chtimes(tool, time.Time{}, time.Unix(seconds, 0)) }
	first := imageAfter(os.Chmod(dir, 0o755), os.WriteFile(tool, nil, 0o644), touch(1))
	if other := imageAfter(touch(2)); other == first || step.WithoutSystem(other) != step.WithoutSystem(first) {
		t.Error("another time must give another image, but only to steps that see the system")
	}
	if imageAfter(touch(1)) != first {
		t.Error("the first time gave another image")
	}
	if imageAfter(os.Chmod(tool, 0o664)) == first {
		t.Error("another mode gave the same image")
	}
}
