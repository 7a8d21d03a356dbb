package additions

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/content"
)

// A page's file is a run of records, each of one user's blobs:
//
//	length of the rest 4 | checksum of the rest 4 | length of the name 4 | name | (digest 32 | bytes 8)...
//
// It ends before the first record that is torn or rotten.
const (
	frameBytes     = 8
	recordBlobs    = 1024
	maxRecordBytes = 1 << 20
)

var order = binary.LittleEndian

// A page has the blobs that were added with one stamp.
type page struct {
	fs   vfs.FS
	path string

	mu      sync.Mutex
	file    vfs.File // nil until it is written to
	length  int64
	byUser  map[string]int64
	unsaved bool
}

func appendRecords(out []byte, user string, blobs []Blob) []byte {
	for blobs := range slices.Chunk(blobs, recordBlobs) {
		body := append(order.AppendUint32(nil, uint32(len(user))), user...)
		body, _ = binary.Append(body, order, blobs) // each has a fixed size
		out = append(order.AppendUint32(order.AppendUint32(out, uint32(len(body))), crc32.ChecksumIEEE(body)), body...)
	}
	return out
}

// readRecord returns a length of 0 at the page's end.
func readRecord(from io.Reader) (user string, blobs []Blob, length int64) {
	var frame [frameBytes]byte
	if _, err := io.ReadFull(from, frame[:]); err != nil {
		return "", nil, 0
	}
	body := make([]byte, min(order.Uint32(frame[:]), maxRecordBytes))
	if _, err := io.ReadFull(from, body); err != nil || len(body) < 4 ||
		crc32.ChecksumIEEE(body) != order.Uint32(frame[4:]) || int(order.Uint32(body)) > len(body)-4 {
		return "", nil, 0
	}
	name, rest := body[4:][:order.Uint32(body)], body[4+order.Uint32(body):]
	blobs = make([]Blob, len(rest)/binary.Size(Blob{}))
	_, _ = binary.Decode(rest, order, blobs) // they fit
	return string(name), blobs, int64(frameBytes + len(body))
}

// read visits the records from an offset on, and returns where they end.
func (p *page) read(offset int64, visit func(user string, blobs []Blob)) (end int64, _ error) {
	file, err := p.fs.Open(p.path)
	if errors.Is(err, os.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return offset, err
	}
	for from := bufio.NewReader(io.NewSectionReader(file, offset, 1<<62)); ; {
		user, blobs, length := readRecord(from)
		if length == 0 {
			return offset, file.Close()
		}
		visit(user, blobs)
		offset += length
	}
}

func (p *page) count(user string, blobs []Blob) {
	p.byUser[user], p.unsaved = p.byUser[user]+Sum(blobs), true
}

func (p *page) add(user string, blobs []Blob) (err error) {
	records := appendRecords(nil, user, blobs)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.count(user, blobs); p.file == nil {
		if err := p.fs.MkdirAll(p.fs.PathDir(p.path), 0o700); err != nil {
			return err
		}
		file, err := p.fs.OpenReadWrite(p.path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		p.file = file
	}
	if _, err = p.file.WriteAt(records, p.length); err == nil {
		p.length += int64(len(records))
	}
	return err
}

// sweep leaves only the blobs that are held, and returns how many bytes each user has lost by that.
func (p *page) sweep(held func(content.Digest) bool) (lost map[string]int64, _ error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	survivors := map[string][]Blob{}
	_, err := p.read(0, func(user string, blobs []Blob) {
		if blobs = slices.DeleteFunc(blobs, func(blob Blob) bool { return !held(blob.Digest) }); len(blobs) > 0 {
			survivors[user] = append(survivors[user], blobs...)
		}
	})
	var records []byte
	for user, blobs := range survivors {
		records = appendRecords(records, user, blobs)
	}
	if p.close(); err == nil {
		err = p.replace(records)
	}
	if err != nil {
		return nil, err
	}
	lost, p.byUser, p.length, p.unsaved = p.byUser, map[string]int64{}, int64(len(records)), true
	for user, blobs := range survivors {
		p.count(user, blobs)
		lost[user] -= p.byUser[user]
	}
	return lost, nil
}

func (p *page) replace(records []byte) error {
	if len(records) > 0 {
		return writeFile(p.fs, p.path, records)
	}
	if err := p.fs.Remove(p.path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

func (p *page) close() {
	if p.file != nil {
		_ = p.file.Close() // a page that has lost its end is counted again
		p.file = nil
	}
}

// sync uses a descriptor of its own, so that no write waits for it.
func (p *page) sync() error {
	file, err := p.fs.OpenReadWrite(p.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
