package disk

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quarrylabs/quarry/internal/content"
)

// A smallDisk has room for so many bytes of packs.
type smallDisk struct {
	vfs.FS
	packDir *string
	size    uint64
}

func (d smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	usage := vfs.DiskUsage{TotalBytes: d.size, AvailBytes: d.size}
	names, _ := d.List(*d.packDir)
	for _, name := range names {
		if info, err := d.Stat(d.PathJoin(*d.packDir, name)); err == nil {
			usage.AvailBytes -= min(uint64(info.Size()), usage.AvailBytes)
		}
	}
	return usage, nil
}

func TestASmallFullDiskFreesBlobsThatLieAmongLivingOnes(t *testing.T) {
	disk := smallDisk{vfs.NewMem(), new(string), 16 << 20}
	s := open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && strings.HasPrefix(op.Path, *disk.packDir) {
			if usage, _ := disk.GetDiskUsage(""); usage.AvailBytes == 0 {
				return syscall.ENOSPC
			}
		}
		return nil
	})))
	*disk.packDir = s.packDir()
	var kept [][]byte
	for i := 0; ; i++ {
		data := noise(byte(i), 40_000+i)
		if err := putIn(s, content.Period(1+i%2), data); errors.Is(err, ErrFull) {
			break
		} else if check(t, err); i%2 == 1 {
			kept = append(kept, data)
		}
	}
	check(t, s.Collect(t.Context(), 2))
	if usage, _ := disk.GetDiskUsage(""); usage.AvailBytes < disk.size*2/5 {
		t.Errorf("only %d bytes are free", usage.AvailBytes)
	}
	for _, data := range kept {
		if !readable(t, s, data) {
			t.Fatal("a living blob is gone")
		}
	}
}
