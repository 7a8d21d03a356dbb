package state

import (
	"crypto/sha256"
	"runtime"
	"sync"
	"weak"

	"golang.org/x/sync/singleflight"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/wire"
)

// sharedBytes is the stored size from which a build's record is shared.
const sharedBytes = 256 << 10

// sharedBuilds gives all who read a large record one copy, and keeps none that nobody holds.
// It knows a record by the hash of its bytes, so no copy is ever out of date.
type sharedBuilds struct {
	decoding singleflight.Group
	held     sync.Map // from a hash to a weak.Pointer[wire.Build]
}

func (s *sharedBuilds) decode(d *disk.Disk, value []byte) (*wire.Build, error) {
	if len(value) < sharedBytes {
		return decodeRecord[wire.Build](d, value)
	}
	hash := sha256.Sum256(value)
	build, err, _ := s.decoding.Do(string(hash[:]), func() (any, error) {
		if known, ok := s.held.Load(hash); ok {
			if build := known.(weak.Pointer[wire.Build]).Value(); build != nil {
				return build, nil
			}
		}
		build, err := decodeRecord[wire.Build](d, value)
		if err == nil {
			pointer := weak.Make(build)
			s.held.Store(hash, pointer)
			runtime.AddCleanup(build, func(gone weak.Pointer[wire.Build]) { s.held.CompareAndDelete(hash, gone) }, pointer)
		}
		return build, err
	})
	return build.(*wire.Build), err
}
