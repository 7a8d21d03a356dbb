package disk

import (
	"crypto/rand"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Collection waits for pins to be renewed, and that takes room for their stamps. The store's own writes leave some,
// but another program may take it. So a file holds that room, and is deleted once the disk has no other.

const (
	ballastName  = ".quarry-ballast"
	leastBallast = 1 << 20
	// ballastStamps is how often each blob may be stamped before the horizon passes what is stored now.
	ballastStamps = 3
)

// TendBallast takes or gives up that room. Call it now and then, from one goroutine.
func (s *Store) TendBallast() {
	usage, err := s.fs.GetDiskUsage(s.dir)
	if err != nil {
		return
	}
	path := s.fs.PathJoin(s.fs.PathDir(s.dir), ballastName)
	if s.outOfRoom.Load() || usage.AvailBytes == 0 {
		_ = s.remove(path) // or else the next call does
		return
	}
	s.mu.RLock()
	stamps := (s.end() - s.first) * ballastStamps
	s.mu.RUnlock()
	wanted := int64(min(max(leastBallast, stamps*headerBytes), reserve(usage)/2))
	if info, err := s.fs.Stat(path); err == nil && info.Size() >= wanted || Spare(usage) < 2*wanted {
		return
	}
	if file, err := s.fs.Create(path, vfs.WriteCategoryUnspecified); err == nil {
		_, err = io.CopyN(file, rand.Reader, wanted*3/2) // a file system may compress anything else
		_ = errors.Join(err, file.Close())               // the next call finds it too short
	}
}
