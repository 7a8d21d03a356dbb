package faults

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"
)

// The files at which rot is aimed, below a node's directory.
const (
	logFiles     = "store/*.log"
	packFiles    = "blobs-v3/packs/*"
	witnessFiles = "witness/witness"
)

// rotOf makes a fault that spoils the newest file of a kind, while the node is down or while it runs. In either case the
// node then starts, so that its next "synced" speaks of the damage.
func rotOf(pattern string) func(*strike) error {
	return func(s *strike) error {
		if s.rng.IntN(2) == 0 {
			return s.restart(func() error { return s.spoil(pattern) })
		}
		err := s.spoil(pattern)
		s.hold(500, 3000)
		s.victim.kill()
		return errors.Join(err, s.victim.start())
	}
}

// spoil damages the victim's newest file of a kind, and notes its name. A disk that was just wiped may have none.
func (s *strike) spoil(pattern string) error {
	rng := fork(s.rng)
	paths, err := filepath.Glob(filepath.Join(s.victim.Dir, pattern))
	if err != nil {
		return err
	}
	var newest string
	var written time.Time
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil && info.Size() > 0 && info.ModTime().After(written) {
			newest, written = path, info.ModTime()
		}
	}
	file, err := os.OpenFile(newest, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	spoiled, err := spoilLately(rng, file)
	if spoiled {
		s.note("spoiled " + filepath.Base(newest))
	}
	return errors.Join(err, file.Close())
}

// spoilLately flips a bit, or zeroes the rest of a sector, mostly in what was written last. There, rot is hardest to
// tell from a write that a crash cut short.
func spoilLately(rng *rand.Rand, file *os.File) (spoiled bool, err error) {
	const sector = 512
	data, err := io.ReadAll(file)
	data = bytes.TrimRight(data, "\x00") // room that is only reserved
	if err != nil || len(data) == 0 {
		return false, err
	}
	at := len(data) - 1 - rng.IntN(min(len(data), pick(rng, []int{64, 4 << 10, 64 << 10, len(data)})))
	harm := []byte{data[at] ^ 1<<rng.IntN(8)}
	if data[at] != 0 && rng.IntN(2) == 0 {
		harm = make([]byte, min(sector-at%sector, len(data)-at))
	}
	_, err = file.WriteAt(harm, int64(at))
	return err == nil, err
}
