// Package spool turns a stream into a blob, in bounded memory.
package spool

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"os"

	"github.com/quarrylabs/quarry/internal/content"
)

// MemoryBytes is the most that a Spool holds without a file.
const MemoryBytes = 1 << 20

// ErrTooLong reports a write past a Spool's limit.
var ErrTooLong = errors.New("too many bytes")

// A Spool keeps what is written to it until Close. Its file has no name, so a crash leaves nothing.
type Spool struct {
	dir         string
	size, limit int64
	memory      int64 // the most that it holds without a file
	sum         hash.Hash
	held        []byte
	file        *os.File
}

// New returns a Spool for at most limit bytes, which makes its file in dir.
func New(dir string, limit int64) *Spool {
	return &Spool{dir: dir, limit: limit, memory: MemoryBytes, sum: sha256.New()}
}

// Expect spares a new Spool the memory for the first bytes of a blob that will need a file anyway.
func (s *Spool) Expect(size int64) *Spool {
	if size > MemoryBytes {
		s.memory = 0
	}
	return s
}

// Write leaves the Spool as it was with ErrTooLong, and unusable with any other error.
func (s *Spool) Write(data []byte) (int, error) {
	if s.size+int64(len(data)) > s.limit {
		return 0, ErrTooLong
	}
	s.size += int64(len(data))
	if s.sum.Write(data); s.size <= s.memory {
		s.held = append(s.held, data...)
		return len(data), nil
	}
	if s.file == nil {
		if err := s.spill(); err != nil {
			return 0, err
		}
	}
	return s.file.Write(data)
}

func (s *Spool) spill() (err error) {
	if s.file, err = os.CreateTemp(s.dir, "spool-"); err != nil {
		return err
	}
	if err = os.Remove(s.file.Name()); err == nil {
		_, err = s.file.Write(s.held)
	}
	s.held = nil
	return err
}

// Size returns how many bytes were written.
func (s *Spool) Size() int64 { return s.size }

// Blob returns all that was written.
func (s *Spool) Blob() *content.Blob {
	var source io.ReaderAt = bytes.NewReader(s.held)
	if s.file != nil {
		source = s.file
	}
	ref := content.Ref{Digest: content.Digest(s.sum.Sum(nil)), Size: s.size}
	return &content.Blob{Ref: ref, Open: func() (io.ReadCloser, error) {
		return io.NopCloser(io.NewSectionReader(source, 0, ref.Size)), nil
	}}
}

// Close frees the file, if there is one.
func (s *Spool) Close() {
	if s.file != nil {
		_ = s.file.Close() // nobody needs its bytes any more
	}
}
