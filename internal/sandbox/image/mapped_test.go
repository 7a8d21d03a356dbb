package image

import (
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/testkit"
)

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

func TestAFileThatWasMappedDuringAScanIsHashedAgain(t *testing.T) {
	m := newMachine(t)
	var disk unix.Statfs_t
	must(t, unix.Statfs(m.root, &disk))
	if !slices.Contains([]uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC}, uint32(disk.Type)) {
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

func TestAWriteThroughAnOpenMappingIsNoticed(t *testing.T) {
	testkit.KnownBug(t, "mapped-system-files", "the write was missed")
	m := newMachine(t)
	mapping := m.mapFile("usr/bin/cc")
	before := m.watch(t.Context()).Version()
	if mapping[0] = 'a'; before.Unchanged() {
		t.Error("the write was missed")
	}
}
