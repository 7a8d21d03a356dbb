//go:build linux && !portable

package filetree

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
)

// scanWith hashes one file with the stat cache in dir, and reports whether that spared it the reading.
func scanWith(t *testing.T, dir, file string) (digest content.Digest, recalled bool) {
	t.Helper()
	time.Sleep(30 * time.Millisecond) // so that what was just written lies in an earlier tick
	stats := OpenStatCache(dir, "checkout")
	nodes, err := NewScanner(new(content.Bundle), Options{Stats: stats}).Resolve(t.Context(), []string{file})
	if err != nil {
		t.Fatal(err)
	}
	if err := stats.Save(); err != nil {
		t.Fatal(err)
	}
	return nodes[0].Digest, len(stats.used) > 0 && stats.used[0].Load()
}

func TestStatCacheSeesEveryChange(t *testing.T) {
	dir, file := t.TempDir(), filepath.Join(t.TempDir(), "source")
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	want := func(text string, wantRecalled bool) {
		t.Helper()
		if digest, recalled := scanWith(t, dir, file); digest != content.Sum([]byte(text)) || recalled != wantRecalled {
			t.Fatalf("for %q: digest %s, recalled %t", text, digest, recalled)
		}
	}
	check(os.WriteFile(file, []byte("one"), 0o644))
	want("one", false)
	want("one", false) // a checkout's small files are remembered from its second scan
	if _, recalled := scanWith(t, dir, file); !recalled {
		t.Skip("the temporary directory's file system is not one whose times are trusted")
	}

	before, err := os.Stat(file)
	check(err)
	check(os.WriteFile(file, []byte("two"), 0o644))
	check(os.Chtimes(file, time.Time{}, before.ModTime()))
	want("two", false)
	want("two", true)

	// The second write through a mapping changes no time.
	fd, err := unix.Open(file, unix.O_RDWR|unix.O_CLOEXEC, 0)
	check(err)
	mapped, err := unix.Mmap(fd, 0, 3, unix.PROT_WRITE, unix.MAP_SHARED)
	check(err)
	check(unix.Close(fd))
	copy(mapped, "six")
	want("six", false)
	copy(mapped, "ten")
	want("ten", false)
	check(unix.Munmap(mapped))
	want("ten", false)
	want("ten", true)

	saved := OpenStatCache(dir, "checkout").file
	data, err := os.ReadFile(saved)
	check(err)
	data[len(data)-9] ^= 1
	check(os.WriteFile(saved, data, 0o600))
	want("ten", false)
}
