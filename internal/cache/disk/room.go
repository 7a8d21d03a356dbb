package disk

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/cache/shares"
)

// reserve is what writes leave free, because the ledger's witness shares the disk, and collection moves blobs.
func reserve(usage vfs.DiskUsage) uint64 { return min(256<<20, usage.TotalBytes/20) }

// RoomOf keeps a fiftieth of a disk for accepted builds, which a cache that holds a week fills in three hours. A small
// disk keeps 2 GiB, or a tenth.
func RoomOf(usage vfs.DiskUsage) shares.Room {
	kept := max(usage.TotalBytes/50, min(2<<30, usage.TotalBytes/10))
	return shares.Room{Free: int64(usage.AvailBytes) - int64(reserve(usage)), Kept: int64(kept)}
}

// Spare returns how many more bytes a disk may take before all that is left is kept for accepted builds.
func Spare(usage vfs.DiskUsage) int64 {
	room := RoomOf(usage)
	return room.Free - room.Kept
}

// NearlyFull reports whether the room that is left, if any, is kept for accepted builds.
func (s *Store) NearlyFull() bool {
	usage, err := s.fs.GetDiskUsage(s.dir)
	return s.outOfRoom.Load() || err == nil && Spare(usage) < 0
}

// Full reports whether writes are being refused for lack of room.
func (s *Store) Full() bool { return s.outOfRoom.Load() || !s.hasRoom(0) }

func (s *Store) hasRoom(size int64) bool {
	usage, err := s.fs.GetDiskUsage(s.dir)
	return err != nil || usage.AvailBytes >= uint64(size)+reserve(usage)
}

// packLimit keeps a small disk's packs to half of its reserve. A pack is deleted only once its living blobs have been
// moved, so a larger one could keep a full disk from freeing anything.
func (s *Store) packLimit() uint32 {
	usage, err := s.fs.GetDiskUsage(s.dir)
	if err != nil || usage.TotalBytes == 0 {
		return packBytes
	}
	return uint32(min(packBytes, usage.TotalBytes/40))
}
