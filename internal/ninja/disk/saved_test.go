package disk

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// hashed returns what a build saves that has read a file, once that is old enough to be remembered.
func hashed(name string) Saved {
	for StatOf(name).isRacy(CoarseNow()) {
		time.Sleep(time.Millisecond)
	}
	table := New()
	table.Node(table.Resolve(Root, name, true, nil))
	return table.Save()
}

func wantBytes(t *testing.T, saved Saved, name, text string) {
	t.Helper()
	table, _ := saved.Load(nil)
	if table.Node(table.Resolve(Root, name, true, nil)).Digest != content.Sum([]byte(text)) {
		t.Fatalf("the digest is not that of %q", text)
	}
}

// The second write through a mapping changes no time.
func TestAWriteThroughAMappingIsSeen(t *testing.T) {
	name := filepath.Join(t.TempDir(), "source")
	must(t, os.WriteFile(name, []byte("one"), 0o644))
	file, err := os.OpenFile(name, os.O_RDWR, 0)
	must(t, err)
	mapped, err := unix.Mmap(int(file.Fd()), 0, 3, unix.PROT_WRITE, unix.MAP_SHARED)
	must(t, err)
	must(t, file.Close())
	copy(mapped, "two")
	saved := hashed(name)
	copy(mapped, "six")
	must(t, unix.Munmap(mapped))
	wantBytes(t, saved, name, "six")
}

// Another disk in the place of the first can have a file with an equal Stat and other bytes.
func TestADigestHoldsForOneMountAndBoot(t *testing.T) {
	name := filepath.Join(t.TempDir(), "source")
	must(t, os.WriteFile(name, []byte("here"), 0o644))
	elsewhere := func() Saved {
		saved := hashed(name)
		for i := range saved.Found {
			saved.Found[i].digest = content.Sum([]byte("gone"))
		}
		return saved
	}
	saved := elsewhere()
	for i := range saved.Mounts {
		saved.Mounts[i]++
	}
	wantBytes(t, saved, name, "here")
	saved = elsewhere()
	saved.Boot++
	wantBytes(t, saved, name, "here")

	_, mount, _ := statOnMount(unix.AT_FDCWD, name)
	if table := New(); table.trusts(mount, table.Resolve(Root, name, true, nil)) {
		wantBytes(t, elsewhere(), name, "gone") // otherwise it is remembered
	}
}
