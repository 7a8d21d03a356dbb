package image

// Rot stays, so a file that is right after a run was right during it. Where it is known
// which files a step used, those are read again before its outcome counts.

import (
	"context"
	"crypto/sha256"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
)

// checksums are those of the files that steps have used under one snapshot.
type checksums struct {
	memo  func() *memo
	files sync.Map // of *checksum, by path
}

// A checksum stands in for a file's digest, which takes several times as long.
type checksum struct {
	mutex    sync.Mutex
	sum      uint32
	verified time.Time // when the last read that found it right began
}

// Verify reads these files of the image, and reports whether they still have their bytes. Callers that wait together share a reading.
// If one does not, it reads all files, which leads to a new image and a Doubt unless the fault has passed.
func (w *Watcher) Verify(ctx context.Context, paths []string) (sound bool, _ error) {
	ended := time.Now()
	w.mutex.Lock()
	if w.checksums == nil {
		w.checksums = &checksums{memo: sync.OnceValue(func() *memo { return loadMemo(w.options) })}
	}
	current, known := w.latest, w.checksums
	w.mutex.Unlock()
	for _, path := range paths {
		if err := ctx.Err(); err != nil {
			return false, err
		}
		switch right, err := known.verify(path, ended); {
		case isGone(err) || errors.Is(err, fs.ErrPermission): // the tripwire tells if that is new
		case err != nil:
			return false, err
		case !right:
			w.investigate(ctx, current, known)
			return false, nil
		}
	}
	return true, nil
}

// investigate lets one of those who found a difference read all files, while the others wait.
func (w *Watcher) investigate(ctx context.Context, current *snapshot, known *checksums) {
	w.investigating.Lock()
	defer w.investigating.Unlock()
	w.mutex.Lock()
	first := w.checksums == known
	w.mutex.Unlock()
	if first && current.wire != nil && current.wire.intactSince(time.Now()) {
		w.reread(ctx, w.options, current)
	}
}

func (c *checksums) verify(path string, after time.Time) (right bool, _ error) {
	stat, err := examine(unix.AT_FDCWD, path)
	if err != nil || stat.Mode&unix.S_IFMT != unix.S_IFREG {
		return true, err
	}
	entry, _ := c.files.LoadOrStore(path, new(checksum))
	f := entry.(*checksum)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.verified.After(after) {
		return true, nil
	}
	began, sum := time.Now(), crc32.NewIEEE()
	if !f.verified.IsZero() {
		err = readFile(path, sum)
		right = sum.Sum32() == f.sum
	} else {
		right, err = c.memo().confirm(path, &stat, sum)
	}
	if right && err == nil {
		f.sum, f.verified = sum.Sum32(), began
	}
	return right, err
}

// confirm passes a file's bytes to also, and reports whether they are those of the scan. A file that it does not know passes.
func (m *memo) confirm(path string, stat *unix.Statx_t, also io.Writer) (bool, error) {
	hash := sha256.New()
	if err := readFile(path, io.MultiWriter(hash, also)); err != nil {
		return false, err
	}
	digest, err := withListedRights(content.Digest(hash.Sum(nil)), path, stat)
	s, stamped := m.stampOf(stat)
	want, known := m.known[s]
	return !stamped || !known || digest == want, err
}
