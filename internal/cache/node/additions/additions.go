// Package additions records on a cache node's disk who has added which blob, so that a user's bytes count for as long
// as the node holds them, whoever keeps them alive and however often the node is killed.
//
// Each write is appended to the page of its stamp, without a sync. A note has the sums of each page up to some length,
// so a start reads only what came after. A loss of power can lose what was added since the last note, and rot the rest of
// one page. That only makes the node refuse a flood later.
package additions

import (
	"encoding/json"
	"errors"
	"io"
	"maps"
	"slices"
	"strconv"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
)

const dirName, noteName = "added-v1", "sums.json"

// A Blob is one that a user has added, with the bytes that it takes.
type Blob struct {
	Digest content.Digest
	Bytes  int64
}

// Sum returns the bytes of all.
func Sum(blobs []Blob) (bytes int64) {
	for _, blob := range blobs {
		bytes += blob.Bytes
	}
	return bytes
}

// A Log is safe for concurrent use.
type Log struct {
	fs  vfs.FS
	dir string

	mu    sync.Mutex
	pages map[content.Period]*page
}

type note struct {
	Pages    map[content.Period]sums `json:"pages"`
	Checksum cluster.Checksum        `json:"checksum,omitzero"`
}

type sums struct {
	Length int64    `json:"length"`
	Users  [][]byte `json:"users"`
	Bytes  []int64  `json:"bytes"`
}

func (n note) sum() cluster.Checksum {
	n.Checksum = ""
	return cluster.ChecksumOf(&n)
}

// Open returns the log in a node's directory, and what each user has added. What cannot be read counts to nobody.
func Open(fs vfs.FS, nodeDir string) (_ *Log, byUser map[string]int64) {
	l := &Log{fs: fs, dir: fs.PathJoin(nodeDir, dirName), pages: map[content.Period]*page{}}
	noted, byUser := l.readNote(), map[string]int64{}
	names, _ := fs.List(l.dir)
	for _, name := range names {
		stamp, err := strconv.ParseUint(name, 10, 32)
		if err != nil {
			continue
		}
		p, known := l.page(content.Period(stamp)), noted.Pages[content.Period(stamp)]
		if info, err := fs.Stat(p.path); err != nil || info.Size() < known.Length { // it was swept since
			known = sums{}
		}
		for i, user := range known.Users {
			p.byUser[string(user)] = known.Bytes[i]
		}
		p.length, _ = p.read(known.Length, p.count)
		for user, bytes := range p.byUser {
			byUser[user] += bytes
		}
	}
	return l, byUser
}

func (l *Log) readNote() (n note) {
	file, err := l.fs.Open(l.fs.PathJoin(l.dir, noteName))
	if err != nil {
		return note{}
	}
	defer func() { _ = file.Close() }()
	if data, _ := io.ReadAll(file); json.Unmarshal(data, &n) != nil || n.sum() != n.Checksum {
		return note{}
	}
	return n
}

func (l *Log) page(stamp content.Period) *page {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.pages[stamp] == nil {
		path := l.fs.PathJoin(l.dir, strconv.FormatUint(uint64(stamp), 10))
		l.pages[stamp] = &page{fs: l.fs, path: path, byUser: map[string]int64{}}
	}
	return l.pages[stamp]
}

func (l *Log) allPages() map[content.Period]*page {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.pages)
}

// Add records blobs that have been stored. After an error they count only until their stamp is collected.
func (l *Log) Add(user string, stamp content.Period, blobs []Blob) error {
	return l.page(stamp).add(user, blobs)
}

// Sweep follows a collection. It forgets the blobs that were added before horizon and are no longer held, and returns
// how many bytes each user has lost by that, even with an error.
func (l *Log) Sweep(horizon content.Period, held func(content.Digest) bool) (lost map[string]int64, err error) {
	lost = map[string]int64{}
	for stamp, p := range l.allPages() {
		if stamp < horizon {
			gone, failure := p.sweep(held)
			for user, bytes := range gone {
				lost[user] += bytes
			}
			err = errors.Join(err, failure)
		}
	}
	return lost, err
}

// Save makes all that was added durable, and spares the next start from reading it. One call may run at a time.
func (l *Log) Save() error {
	n, due := note{Pages: map[content.Period]sums{}}, false
	for stamp, p := range l.allPages() {
		p.mu.Lock()
		s, unsaved := sums{Length: p.length}, p.unsaved
		for _, user := range slices.Sorted(maps.Keys(p.byUser)) {
			s.Users, s.Bytes = append(s.Users, []byte(user)), append(s.Bytes, p.byUser[user])
		}
		p.unsaved = false
		p.mu.Unlock()
		if due = due || unsaved; s.Length == 0 {
			continue
		}
		if n.Pages[stamp] = s; unsaved {
			if err := p.sync(); err != nil {
				return err
			}
		}
	}
	if !due {
		return nil
	}
	n.Checksum = n.sum()
	data, _ := json.Marshal(n) // it has only numbers and bytes
	return writeFile(l.fs, l.fs.PathJoin(l.dir, noteName), data)
}

func writeFile(fs vfs.FS, path string, data []byte) error {
	return disk.WriteFile(fs, path, func(string) ([]byte, error) { return data, nil })
}

// Close follows all other calls.
func (l *Log) Close() {
	for _, p := range l.allPages() {
		p.close()
	}
}
