package image

import (
	"encoding/binary"
	"errors"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/localcache/blobs"
	"github.com/quarrylabs/quarry/internal/testkit"
)

func read(s *System, path string) (string, error) {
	node := s.Tree.Find(path)
	if !s.Holds(path, node.Ref) {
		return "", os.ErrNotExist
	}
	data := make([]byte, node.Size)
	err := s.ReadAt(path, node.Ref, data, 0)
	if err == nil && content.RefOf(data) != node.Ref {
		err = errors.New("the bytes do not have the tree's digest")
	}
	return string(data), err
}

// mapFile returns a shared mapping, which alone keeps the file open.
func (m machine) mapFile(name string) []byte {
	file, err := os.OpenFile(m.root+"/"+name, os.O_RDWR, 0)
	must(m.t, err)
	defer release(file)
	mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	must(m.t, err)
	m.t.Cleanup(func() { _ = unix.Munmap(mapping) }) // the test may have done so
	return mapping
}

// Each prepares a change of usr/bin/cc that no watch hears, and returns what makes it.
var unheard = map[string]func(machine) func(){
	"through a mapping": func(m machine) func() {
		mapping := m.mapFile("usr/bin/cc")
		mapping[0] = 'o'
		return func() { mapping[0] = 'a' }
	},
	"through another name": func(m machine) func() {
		must(m.t, os.Link(m.root+"/usr/bin/cc", m.root+"/elsewhere"))
		return func() { m.write("elsewhere", "ane") }
	},
	"rot": func(m machine) func() {
		m.write("usr/bin/cc", "ane")
		m.misremember("usr/bin/cc")
		return func() {}
	},
}

func TestAnUnheardChangeIsNeverReadAndLeadsToANewImport(t *testing.T) {
	for name, prepare := range unheard {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			change := prepare(m)
			first, second := m.watch(t.Context()), m.watch(t.Context())
			before := second.Current()
			change()
			if text, err := read(before, "usr/bin/cc"); !errors.Is(err, ErrChanged) {
				t.Fatalf("read %q, %v", text, err)
			}
			if text, err := read(before, "usr/lib/deep/libc"); text != "lib" || err != nil {
				t.Errorf("another file is %q, %v", text, err)
			}
			for _, w := range []*Watcher{first, second} {
				if text, err := read(m.awaitTruth(w), "usr/bin/cc"); text != "ane" || err != nil {
					t.Errorf("then read %q, %v", text, err)
				}
			}
		})
	}
}

func TestAnUnheardChangeThatNobodyReadsIsFoundByItsTimes(t *testing.T) {
	m := newMachine(t)
	m.options.lookInterval = 50 * time.Millisecond
	change := unheard["through another name"](m)
	w := m.watch(t.Context())
	before := w.Current()
	if time.Sleep(5 * m.options.lookInterval); !before.Unchanged() {
		t.Fatal("a look alone unsettled it")
	}
	change()
	m.awaitTruth(w)
}

func TestAFileThatWasMappedDuringAScanIsHashedAgain(t *testing.T) {
	m := newMachine(t)
	var disk unix.Statfs_t
	must(t, unix.Statfs(m.root, &disk))
	if !slices.Contains([]uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC},
		uint32(disk.Type)) {
		t.Skip("this file system may not note writes through a mapping")
	}
	mapping := m.mapFile("usr/bin/cc")
	mapping[0] = 'a'
	time.Sleep(coarsestClock) // only then is its hash remembered
	before := m.scan()
	mapping[0] = 'b'
	if must(t, unix.Munmap(mapping)); m.scan() == before {
		t.Error("the file kept its old hash")
	}
}

func TestAFileThatBecameSomethingElseIsNotRead(t *testing.T) {
	for name, make := range map[string]func(path string) error{
		"nothing":   func(string) error { return nil },
		"pipe":      func(path string) error { return unix.Mkfifo(path, 0o644) },
		"directory": func(path string) error { return os.Mkdir(path, 0o755) },
		"shorter":   func(path string) error { return os.WriteFile(path, []byte("on"), 0o644) },
	} {
		m := newMachine(t)
		s := m.watch(t.Context()).Current()
		must(t, errors.Join(os.Remove(m.root+"/usr/bin/cc"), make(m.root+"/usr/bin/cc")))
		if text, err := read(s, "usr/bin/cc"); !errors.Is(err, ErrChanged) {
			t.Errorf("%s: read %q, %v", name, text, err)
		}
	}
}

func TestOnlyWhatAllMayReadIsImported(t *testing.T) {
	m := newMachine(t)
	bare := m.scan()
	hidden := []string{"/usr/bin/group", "/usr/bin/pipe", "/usr/bin/secret", "/usr/bin/sudo",
		"/usr/closed", "/usr/unlisted"}
	for name, mode := range map[string]os.FileMode{"secret": 0o600, "sudo": 0o711, "group": 0o604} {
		m.write("usr/bin/"+name, name)
		must(t, os.Chmod(m.root+"/usr/bin/"+name, mode))
	}
	for name, mode := range map[string]os.FileMode{"closed": 0o750, "unlisted": 0o711} {
		m.write("usr/"+name+"/file", name)
		must(t, os.Chmod(m.root+"/usr/"+name, mode))
	}
	must(t, unix.Mkfifo(m.root+"/usr/bin/pipe", 0o644))
	must(t, os.Chmod(m.root+"/usr/bin/cc", 0o744)) // steps cannot run it
	w := m.watch(t.Context())
	if s := w.Current(); s.Tree.Digest != bare || !slices.Equal(s.Hidden, hidden) {
		t.Errorf("hidden: %q; the digest is that without them: %v", s.Hidden, s.Tree.Digest == bare)
	}
	must(t, os.Chmod(m.root+"/usr/unlisted", 0o755))
	if text, err := read(m.awaitTruth(w), "usr/unlisted/file"); text != "unlisted" {
		t.Errorf("once opened: %q, %v", text, err)
	}
}

func TestWhatTheSystemLinksToInEtcIsImported(t *testing.T) {
	m := newMachine(t)
	for _, name := range []string{
		"maven/m2.conf", "maven/logging/simple", "groff/man.local", "groff/unlinked", "real/file", "private/key",
		"secret",
		"localtime", "environment", "unlinked", "ssl/certs/bundle", "ssl/certs/snakeoil", "ssl/certs/java/cacerts",
	} {
		m.write("etc/"+name, name)
	}
	must(t, errors.Join(os.Chmod(m.root+"/etc/private", 0o700), os.Chmod(m.root+"/etc/secret", 0o640)))
	for link, target := range map[string]string{
		"usr/a": "/etc/maven/m2.conf", "usr/b": "/etc/maven", "usr/lib/c": "../../etc/groff/man.local",
		"usr/d":     "/etc/alias/file",
		"etc/alias": "real", "usr/e": "/etc/private/key", "usr/f": "/etc/secret", "usr/g": "/etc/localtime",
		"usr/h": "/etc/environment", "usr/i": "/etc", "usr/j": "/etc/absent", "usr/k": "/etc/loop", "etc/loop": "loop",
		"usr/l": "/etc/ssl/certs", "usr/m": "/etc/ssl/certs/bundle", "usr/n": "/etc/ssl/certs/java/cacerts",
	} {
		must(t, os.Symlink(target, m.root+"/"+link))
	}
	w := m.watch(t.Context())
	want := "/bin /etc/alias /etc/groff/man.local /etc/ld.so.cache /etc/loop /etc/maven /etc/real /etc/ssl/certs/bundle /usr"
	if got := strings.Join(slices.Sorted(slices.Values(w.Current().Paths)), " "); got != want {
		t.Errorf("imported %s, want %s", got, want)
	}
	m.write("etc/maven/logging/simple", "edited")
	m.awaitTruth(w)
	m.write("etc/java-99/setting", "new")
	if text, err := read(m.awaitTruth(w), "etc/java-99/setting"); text != "new" {
		t.Errorf("a new path has %q, %v", text, err)
	}
}

func TestBytecodeHasTheTimeThatStepsSee(t *testing.T) {
	testkit.Need(t, "python3")
	m := newMachine(t)
	install := func(at int64) {
		for _, name := range []string{"usr/lib/fresh.py", "usr/lib/stale.py"} {
			m.write(name, "x = 1")
			must(t, os.Chtimes(m.root+"/"+name, time.Unix(at, 0), time.Unix(at, 0)))
		}
		compile := exec.Command("python3", "-m", "compileall", "-f", "--invalidation-mode", "timestamp",
			m.root+"/usr/lib")
		compile.Env = []string{"PYTHONDONTWRITEBYTECODE=1"}
		must(t, compile.Run())
		m.write("usr/lib/stale.py", "x = 2")
	}
	install(blobs.FixedTime) // the stale one would look fresh if it were left alone
	s := m.watch(t.Context()).Current()
	_, cache := s.Tree.Locate("usr/lib/__pycache__")
	for i, want := range []uint32{blobs.FixedTime, 0} {
		name := cache.Entries[i].Name
		code, err := read(s, "usr/lib/__pycache__/"+name)
		if err != nil || binary.LittleEndian.Uint32([]byte(code[timeAt:])) != want {
			t.Errorf("%s starts with %.16q, %v; want the time %d", name, code, err, want)
		}
	}
	if install(1_700_000_000); m.scan() != s.Tree.Digest {
		t.Error("the time of the installation changed the digest")
	}
}

func TestLastChangeNamesAPath(t *testing.T) {
	m := newMachine(t)
	w := m.watch(t.Context())
	time.Sleep(20 * time.Millisecond) // a tick of the file system's clock
	m.write("usr/lib/deep/log", "")
	if m.awaitTruth(w); w.LastChange() != m.root+"/usr/lib/deep/log" {
		t.Errorf("the last change is %q", w.LastChange())
	}
}

// BenchmarkStart measures a builder's start on this machine's system.
func BenchmarkStart(b *testing.B) {
	options := Options{CacheDir: b.TempDir()}
	b.Run("with the memo", func(b *testing.B) {
		_, err := scan(b.Context(), options, nil)
		for must(b, err); b.Loop(); {
			_, err := scan(b.Context(), options, nil)
			must(b, err)
		}
	})
	b.Run("beside another builder", func(b *testing.B) {
		_, err := Watch(b.Context(), options)
		for must(b, err); b.Loop(); {
			s, err := obtain(b.Context(), options)
			must(b, err)
			s.close()
		}
	})
}

func TestAnImportSharesWhatHasNotChanged(t *testing.T) {
	m := newMachine(t)
	m.write("usr/same/file", "same")
	w := m.watch(t.Context())
	_, before := w.Current().Tree.Locate("usr/same")
	m.write("usr/new", "new")
	if _, after := m.awaitTruth(w).Tree.Locate("usr/same"); before == nil || after != before {
		t.Error("an equal directory is in memory twice")
	}
}

// A look that imported the system again doubled the memory of whichever builder made it.
func TestALookAtAnUnchangedSystemImportsNothing(t *testing.T) {
	m := newMachine(t)
	m.options.lookInterval = 20 * time.Millisecond
	s := m.watch(t.Context()).Current()
	_ = os.Remove(m.options.memoPath()) // there is one only if the machine is slow
	time.Sleep(coarsestClock + 25*m.options.lookInterval)
	if _, err := os.Stat(m.options.memoPath()); err == nil || !s.Unchanged() {
		t.Errorf("it hashed the files again: %t; the system is unchanged: %t", err == nil, s.Unchanged())
	}
}
