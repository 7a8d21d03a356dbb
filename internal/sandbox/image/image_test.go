package image

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A machine is a small set of system paths.
type machine struct {
	t       *testing.T
	root    string
	options Options
}

func newMachine(t *testing.T) machine {
	root := t.TempDir()
	m := machine{t, root, Options{Paths: []string{root + "/usr", root + "/bin", root + "/etc/cache"}, CacheDir: t.TempDir()}}
	m.install()
	return m
}

func (m machine) install() {
	m.write("usr/bin/cc", "one")
	m.write("usr/lib/deep/libc", "lib")
	m.write("etc/cache", "one")
	must(m.t, os.Symlink("usr/bin", m.root+"/bin"))
}

func (m machine) write(name, text string) {
	path := filepath.Join(m.root, name)
	must(m.t, os.MkdirAll(filepath.Dir(path), 0o755))
	must(m.t, os.WriteFile(path, []byte(text), 0o644))
}

func (m machine) watch(ctx context.Context) *Watcher {
	w, err := Watch(ctx, m.options)
	must(m.t, err)
	return w
}

func (m machine) scan() content.Digest {
	wire, err := newTripwire(footing{})
	must(m.t, err)
	defer wire.close()
	found, err := scan(m.t.Context(), m.options, wire)
	must(m.t, err)
	return found.digest
}

func settled(w *Watcher) content.Digest {
	for {
		changed := w.Changed()
		if digest, ok := w.Current(); ok {
			return digest
		}
		<-changed
	}
}

func TestEqualFilesGiveEqualDigests(t *testing.T) {
	m := newMachine(t)
	first := m.scan()
	must(t, os.RemoveAll(m.root))
	m.install()
	must(t, os.Chtimes(m.root+"/usr/bin/cc", time.Unix(1, 0), time.Unix(1, 0)))
	m.write("etc/hostname", "another")
	if m.scan() != first {
		t.Error("inodes, times or an unseen file changed the digest")
	}
}

func TestEveryChangeIsNoticedAtOnce(t *testing.T) {
	for name, change := range map[string]func(machine){
		"same size and mtime": func(m machine) {
			info, err := os.Stat(m.root + "/usr/bin/cc")
			must(m.t, err)
			m.write("usr/bin/cc", "two")
			must(m.t, os.Chtimes(m.root+"/usr/bin/cc", info.ModTime(), info.ModTime()))
		},
		"new file": func(m machine) { m.write("usr/lib/deep/er/libm", "") },
		"removal":  func(m machine) { must(m.t, os.Remove(m.root+"/usr/lib/deep/libc")) },
		"rename":   func(m machine) { must(m.t, os.Rename(m.root+"/usr/bin/cc", m.root+"/usr/bin/gcc")) },
		"mode":     func(m machine) { must(m.t, os.Chmod(m.root+"/usr/bin/cc", 0o755)) },
		"replaced path": func(m machine) {
			m.write("etc/new", "two")
			must(m.t, os.Rename(m.root+"/etc/new", m.root+"/etc/cache"))
		},
		"replaced link": func(m machine) {
			must(m.t, os.Symlink("usr/lib", m.root+"/new"))
			must(m.t, os.Rename(m.root+"/new", m.root+"/bin"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			watchers := []*Watcher{m.watch(t.Context()), m.watch(t.Context())}
			versions := []Version{watchers[0].Version(), watchers[1].Version()}
			if !versions[0].Unchanged() || !versions[1].Unchanged() {
				t.Fatal("not settled at the start")
			}
			change(m)
			for i, w := range watchers {
				if versions[i].Unchanged() {
					t.Error("the change was missed")
				}
				if digest := settled(w); digest == versions[i].Digest || digest != m.scan() {
					t.Error("the new digest is wrong")
				}
			}
		})
	}
}

func TestUndoneChangeSpoilsTheVersion(t *testing.T) {
	m := newMachine(t)
	w := m.watch(t.Context())
	version := w.Version()
	must(t, os.Remove(m.root+"/etc/cache"))
	if settled(w) == version.Digest {
		t.Error("the missing path is still in the image")
	}
	m.write("etc/cache", "one")
	if settled(w) != version.Digest || version.Unchanged() {
		t.Error("want the old digest, and the old version spoilt")
	}
}

func TestWatchersShareOneTripwireAndOutliveItsMaker(t *testing.T) {
	m := newMachine(t)
	ctx, cancel := context.WithCancel(t.Context())
	maker := m.watch(ctx)
	second := m.watch(t.Context())
	gone := maker.Changed()
	cancel()
	<-gone
	var last *Watcher
	for range 200 {
		last = m.watch(t.Context())
	}
	// A watch added through one descriptor trips the other only if they are one instance.
	outside := t.TempDir()
	version := last.Version()
	must(t, second.Version().wire.set(outside))
	if !version.Unchanged() {
		t.Fatal("the maker's end unsettled the others")
	}
	must(t, os.Mkdir(outside+"/x", 0o755))
	if version.Unchanged() {
		t.Error("the watchers have separate tripwires")
	}
}

func TestAScanIsNotSharedWithABuilderOfOtherGroups(t *testing.T) {
	user, group, groups := ownUser, ownGroup, ownGroups
	t.Cleanup(func() { ownUser, ownGroup, ownGroups = user, group, groups })
	m := newMachine(t)
	must(t, os.Chmod(m.root+"/usr/bin/cc", 0o640))
	as := func(groups []int) content.Digest {
		ownUser, ownGroup, ownGroups = user+1, group+1, groups
		s, err := obtain(t.Context(), m.options)
		must(t, err)
		t.Cleanup(s.close)
		if s.listener != nil {
			go s.serve()
		}
		return s.digest
	}
	if as(groups) == as(nil) {
		t.Error("a builder that cannot read a file has the image of one that can")
	}
}

func TestPausedHolderHoldsUpNobody(t *testing.T) {
	m := newMachine(t)
	w := m.watch(t.Context())
	paused, err := obtain(t.Context(), m.options) // it neither serves nor closes
	must(t, err)
	defer paused.close()
	m.write("usr/bin/cc", "two")
	if want := m.scan(); settled(w) != want || settled(m.watch(t.Context())) != want {
		t.Error("wrong digest")
	}
}

func TestMemo(t *testing.T) {
	m := newMachine(t)
	truth := m.scan()
	stat, err := examine(unix.AT_FDCWD, m.root+"/usr/bin/cc")
	must(t, err)
	plant := func(cutoff time.Time) string {
		memo := loadMemo(m.options)
		memo.cutoff = cutoff
		memo.add(&stat, content.Digest{1})
		memo.save()
		return memo.path
	}
	if plant(time.Now().Add(-time.Hour)); m.scan() != truth {
		t.Error("a young file was remembered")
	}
	path := plant(time.Now().Add(time.Hour))
	if m.scan() == truth {
		t.Error("the memo is not used")
	}
	plant(time.Now().Add(time.Hour))
	data, err := os.ReadFile(path)
	must(t, err)
	data[len(data)-2*len(content.Digest{})] ^= 2
	must(t, os.WriteFile(path, data, 0o600))
	if m.scan() != truth {
		t.Error("a damaged memo was used")
	}
	m.options.CacheDir = filepath.Join(path, "below-a-file")
	if plant(time.Now().Add(time.Hour)); m.scan() != truth {
		t.Error("wrong digest without a cache directory")
	}
}

func FuzzDecodeMemo(f *testing.F) {
	f.Add(encodeMemo(make([]byte, len(record{}))))
	f.Add(make([]byte, len(record{})))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = decodeMemo(data)
		if _, err := decodeMemo(encodeMemo(data)); (err == nil) != (len(data)%len(record{}) == 0) {
			t.Errorf("%d bytes of records: %v", len(data), err)
		}
	})
}
