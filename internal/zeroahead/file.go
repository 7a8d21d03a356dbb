// Package zeroahead makes the syncs of a log cheaper, by writing zeros ahead of small appends.
//
// A sync of a file that has grown must also write its inode, and space from fallocate
// is no better. A sync of blocks that were written before writes only those.
// The log's reader must take a tail of zeros for its end.
package zeroahead

import "github.com/cockroachdb/pebble/v2/vfs"

const (
	maxZeros = 256 << 10
	// The zeros are at most this part of the file, as a divisor.
	zerosShare = 4
	// Zeros double the bytes written, which pays only if they serve this many appends.
	minAppends = 8
)

var zeros [maxZeros]byte

// A File is written from its start, in order, by one goroutine: with Write or with WriteAt.
type File struct {
	vfs.File
	position int64 // of Write
	length   int64
}

// Wrap takes a file that is to be written from its start, and already has length bytes.
func Wrap(file vfs.File, length int64) *File { return &File{File: file, length: length} }

func (f *File) Write(data []byte) (int, error) {
	n, err := f.File.Write(data)
	f.position += int64(n)
	f.pad(f.position, n)
	return n, err
}

// WriteAt takes the offset at which the last write ended.
func (f *File) WriteAt(data []byte, offset int64) (int, error) {
	n, err := f.File.WriteAt(data, offset)
	f.pad(offset+int64(n), n)
	return n, err
}

// Preallocate does nothing.
func (f *File) Preallocate(_, _ int64) error { return nil }

func (f *File) pad(end int64, appended int) {
	count := min(end/zerosShare, maxZeros)
	if end > f.length && int64(appended)*minAppends <= count {
		n, _ := f.File.WriteAt(zeros[:count], end) // without them the log is only slower
		f.length = end + int64(n)
	}
}
