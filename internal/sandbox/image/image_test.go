package image

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/localcache/blobs"
	"github.com/quarrylabs/quarry/internal/testkit"
)

// caches outlasts each test, since a watcher that is ending may still write there.
var caches string

func TestMain(m *testing.M) {
	unix.Umask(0o022) // so that all may read the tests' files
	var err error
	if caches, err = os.MkdirTemp("", "caches"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(caches)
	m.Run()
}

func newCache(t *testing.T) string {
	dir, err := os.MkdirTemp(caches, "")
	must(t, err)
	return dir
}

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
	m := machine{t, root, Options{root: root, CacheDir: newCache(t)}}
	m.install()
	return m
}

func (m machine) install() {
	m.write("usr/bin/cc", "one")
	m.write("usr/lib/deep/libc", "lib")
	m.write("etc/ld.so.cache", "one")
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
	found, err := scan(m.t.Context(), m.options, nil)
	must(m.t, err)
	return content.Sum(found.Directories[len(found.Directories)-1])
}

// await returns the first System that is unchanged and suits.
func await(w *Watcher, suits func(*System) bool) *System {
	for {
		changed := w.Changed()
		if s := w.Current(); s.Unchanged() && suits(s) {
			return s
		}
		<-changed
	}
}

func settled(w *Watcher) content.Digest {
	return await(w, func(*System) bool { return true }).Tree.Digest
}

// awaitTruth fails unless the watcher comes to have the files as they are.
func (m machine) awaitTruth(w *Watcher) (s *System) {
	fresh := m
	fresh.options.CacheDir = m.t.TempDir()
	truth := fresh.scan()
	testkit.Returns(m.t, func() { s = await(w, func(s *System) bool { return s.Tree.Digest == truth }) })
	return s
}

// misremember puts other bytes of a file's size in the memo, as if the file had rotted since.
func (m machine) misremember(name string) { m.plant(name, time.Now().Add(time.Hour)) }

func (m machine) plant(name string, cutoff time.Time) (path string) {
	stat, err := examine(unix.AT_FDCWD, m.root+"/"+name)
	must(m.t, err)
	memo, data, summer := loadMemo(m.options), make([]byte, stat.Size), new(blobs.Summer)
	_, _ = summer.Write(data)
	memo.cutoff = cutoff
	memo.add(memo.stampOf(&stat, 0), content.RefOf(data), summer.Sums())
	memo.save()
	return memo.path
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
			must(m.t, os.Rename(m.root+"/etc/new", m.root+"/etc/ld.so.cache"))
		},
		"replaced link": func(m machine) {
			must(m.t, os.Symlink("usr/lib", m.root+"/new"))
			must(m.t, os.Rename(m.root+"/new", m.root+"/bin"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			watchers := []*Watcher{m.watch(t.Context()), m.watch(t.Context())}
			versions := []*System{watchers[0].Current(), watchers[1].Current()}
			if !versions[0].Unchanged() || !versions[1].Unchanged() {
				t.Fatal("not settled at the start")
			}
			change(m)
			for i, w := range watchers {
				if versions[i].Unchanged() {
					t.Error("the change was missed")
				}
				if digest := settled(w); digest == versions[i].Tree.Digest || digest != m.scan() {
					t.Error("the new digest is wrong")
				}
			}
		})
	}
}

func TestUndoneChangeSpoilsTheVersion(t *testing.T) {
	m := newMachine(t)
	w := m.watch(t.Context())
	version := w.Current()
	must(t, os.Remove(m.root+"/etc/ld.so.cache"))
	if settled(w) == version.Tree.Digest {
		t.Error("the missing path is still in the image")
	}
	m.write("etc/ld.so.cache", "one")
	if m.awaitTruth(w).Tree.Digest != version.Tree.Digest || version.Unchanged() {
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
	version := last.Current()
	must(t, second.Current().wire.set(outside))
	if !version.Unchanged() {
		t.Fatal("the maker's end unsettled the others")
	}
	must(t, os.Mkdir(outside+"/x", 0o755))
	if version.Unchanged() {
		t.Error("the watchers have separate tripwires")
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
	plant := func(cutoff time.Time) string { return m.plant("usr/bin/cc", cutoff) }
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
