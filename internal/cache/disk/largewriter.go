package disk

import (
	"cmp"
	"crypto/sha256"
	"hash"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
)

// cachedBlobBytes is the largest blob that stays in the page cache when it is written. Repair and the
// next step read it at once, which a cloud disk would make slow. A larger one would push out too many others.
const cachedBlobBytes = 1 << 30

// A largeWriter gathers and hashes one chunk while the one before is written. It must be finished.
type largeWriter struct {
	file     vfs.File
	ref      content.Ref
	hash     hash.Hash
	queue    *bulkQueue
	priority storage.Priority

	index     int64
	offset    int64  // where its chunk begins
	table     []byte // up to and with that
	gathering []byte
	gathered  int
	malformed bool   // some chunk did not unpack
	previous  []byte // in use until work has ended
	work      errgroup.Group
}

func newLargeWriter(file vfs.File, ref content.Ref, queue *bulkQueue, priority storage.Priority) *largeWriter {
	start := (chunk.Count(ref.Size) + 1) * offsetBytes
	return &largeWriter{
		offset: start, table: order.AppendUint64(nil, uint64(start)),
		file: file, ref: ref, hash: sha256.New(), queue: queue, priority: priority,
		gathering: chunk.Buffer(), previous: chunk.Buffer(),
	}
}

func (w *largeWriter) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		length := chunk.Length(w.ref.Size, w.index)
		if length == 0 {
			return 0, storage.ErrMismatch
		}
		taken := copy(w.gathering[w.gathered:length], rest)
		if w.gathered, rest = w.gathered+taken, rest[taken:]; w.gathered == length {
			w.hash.Write(w.gathering[:length]) // first, since a vfs.File may change what it is given
			if err := w.endChunk(); err != nil {
				return 0, err
			}
		}
	}
	return len(data), nil
}

// WritePacked implements chunk.Writer.
func (w *largeWriter) WritePacked(packed []byte) error {
	length := chunk.Length(w.ref.Size, w.index)
	if len(packed) == 0 || len(packed) > length || w.gathered > 0 {
		return storage.ErrMismatch
	}
	w.gathered = copy(w.gathering, packed)
	if err := w.endChunk(); err != nil { // it is checked while the disk takes it
		return err
	}
	buffer := plainBuffers.Get().(*[]byte)
	defer plainBuffers.Put(buffer)
	plain, err := chunk.Unpack(packed, length, buffer)
	if w.hash.Write(plain); err != nil {
		w.malformed = true
		return storage.ErrMismatch
	}
	return nil
}

func (w *largeWriter) endChunk() error {
	index, start, data := w.index, w.offset, w.gathering[:w.gathered]
	if err := w.work.Wait(); err != nil {
		return err
	}
	w.offset += int64(len(data)) + crcBytes
	w.table = order.AppendUint64(w.table, uint64(w.offset))
	w.work.Go(func() error { return w.store(index, start, data) })
	w.index, w.gathered, w.gathering, w.previous = index+1, 0, w.previous, w.gathering
	return nil
}

// store returns once a chunk is on the disk. With the last one, the whole file is synced.
func (w *largeWriter) store(index, start int64, data []byte) error {
	last := index == chunk.Count(w.ref.Size)-1
	written, err := w.file.WriteAt(order.AppendUint32(data, chunkChecksum(w.ref.Digest, index, data)), start)
	if err == nil && last {
		_, err = w.file.Write(w.table) // at the start, where the file's own offset still is
	}
	if err == nil {
		err = w.queue.do(w.priority, int64(written), w.ref.Size-index*chunk.Bytes, func() error {
			if last {
				return w.file.SyncData()
			}
			_, begun := w.file.SyncTo(start + int64(written))
			_, ended := w.file.SyncTo(start + int64(written)) // each call waits for what the last began
			return cmp.Or(begun, ended)
		})
	}
	if w.ref.Size > cachedBlobBytes && start > 0 {
		_ = unix.Fadvise(int(w.file.Fd()), 0, start, unix.FADV_DONTNEED) // only advice
	}
	return err
}

// finish returns nil if exactly the blob was written and synced.
func (w *largeWriter) finish() error {
	err := w.work.Wait()
	chunk.Recycle(w.gathering)
	chunk.Recycle(w.previous)
	whole := !w.malformed && w.index == chunk.Count(w.ref.Size)
	if err == nil && (!whole || content.Digest(w.hash.Sum(nil)) != w.ref.Digest) {
		return storage.ErrMismatch
	}
	return err
}
