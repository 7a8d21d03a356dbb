package observe

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
)

// MaxRecordBytes bounds an encoded Record.
const MaxRecordBytes = 16 << 20

// A Sight is how much of a path was seen. Each includes those listed before it. The numbers are stored.
type Sight uint8

// The sights.
const (
	Exists Sight = 6 // that it is absent, or its kind, with a file's executable bit or a link's target
	Sized  Sight = 7 // and a file's size
	Node   Sight = 1 // and a file's digest
	Names  Sight = 2 // and a directory's names, with their kinds
	Whole  Sight = 3 // and all that is below it
)

// IsGlance reports whether s leaves a file's bytes unseen.
func (s Sight) IsGlance() bool { return s == Exists || s == Sized }

// Tells reports whether s finds a difference between two things that are no directories.
func (s Sight) Tells(a, b content.Node) bool {
	if !s.IsGlance() || a.Kind != content.KindFile || b.Kind != content.KindFile {
		return a != b
	}
	return a.Executable != b.Executable || s == Sized && a.Size != b.Size
}

// A Look is at a clean path in the input tree, "." for its root. Its parents were directories, never links.
type Look struct {
	Path  string
	Sight Sight
}

// A Record is what one run looked at. It does not say what it found. Each list is sorted, without repeats.
type Record struct {
	Looks     []Look
	Outside   []string // absolute paths that it looked for, beyond the tree and the system image
	Programs  []string // absolute paths of the system's programs that it executed
	Removed   []string // paths in the input tree that it deleted, each with all below it, and that are gone at its end
	Temporary []string // the Shape of each path in the input tree that it began by creating exclusively, and left nothing at
	HoldsPath bool     // the result is good only with the mounts at the same paths. It then has none of the following
	Avoid     Outline  // its Terms, but for Outside
	Layout    string   // of its Terms
	LastNames []string // of its Terms: each a mount's name, a slash, and the last name of its path
}

// Add has r see at least what some other looks did.
func (r *Record) Add(looks []Look) {
	if len(looks) == 0 {
		return
	}
	rank := func(look Look) int { return slices.Index([]Sight{Whole, Names, Node, Sized, Exists}, look.Sight) }
	r.Looks = append(r.Looks, looks...)
	slices.SortFunc(r.Looks, func(a, b Look) int { return cmp.Or(strings.Compare(a.Path, b.Path), rank(a)-rank(b)) })
	r.Looks = slices.CompactFunc(r.Looks, func(a, b Look) bool { return a.Path == b.Path })
}

// The format. A number is a minimal uvarint, a text is a number and that many
// bytes, and a list is a number and that many members.
//
//	record = magic version holds-path list(text(path) sight) list(text) list(text) list(text) list(text) text(layout) text(avoid) list(text)
//
// Avoid takes four bytes a member, the highest first. Version 1 ends after the third list of texts, and version 2 before the last.
// A record without glances is written as version 3.
const (
	magic   = "quarry observations\x00"
	version = 4
)

// Encode returns r's encoding.
func (r *Record) Encode() []byte {
	out := append([]byte(magic), version, 0)
	if !slices.ContainsFunc(r.Looks, func(look Look) bool { return look.Sight.IsGlance() }) {
		out[len(magic)] = 3
	}
	if r.HoldsPath {
		out[len(out)-1] = 1
	}
	out = binary.AppendUvarint(out, uint64(len(r.Looks)))
	for _, look := range r.Looks {
		out = append(appendText(out, look.Path), byte(look.Sight))
	}
	for _, list := range [][]string{r.Outside, r.Programs, r.Removed, r.Temporary} {
		out = appendTexts(out, list)
	}
	out = binary.AppendUvarint(appendText(out, r.Layout), uint64(hashBytes*len(r.Avoid)))
	for _, hash := range r.Avoid {
		out = binary.BigEndian.AppendUint32(out, hash)
	}
	return appendTexts(out, r.LastNames)
}

func appendTexts(out []byte, list []string) []byte {
	out = binary.AppendUvarint(out, uint64(len(list)))
	for _, text := range list {
		out = appendText(out, text)
	}
	return out
}

const hashBytes = 4

func appendText(out []byte, text string) []byte {
	return append(binary.AppendUvarint(out, uint64(len(text))), text...)
}

// ErrMalformed reports bytes that are not a Record.
var ErrMalformed = errors.New("malformed observations")

// Decode accepts exactly what Encode writes, or once wrote, for a well-formed Record, so no path
// in the result can lead out of the tree. It keeps no reference to data.
func Decode(data []byte) (*Record, error) {
	if len(data) > MaxRecordBytes {
		return nil, ErrMalformed
	}
	rest, found := strings.CutPrefix(string(data), magic)
	d := decoder{rest: rest, bad: !found}
	format := d.number(MaxRecordBytes)
	if !d.bad && (format < 1 || format > version) {
		return nil, fmt.Errorf("the observations are in format %d, and this version of Quarry reads only formats 1 to %d", format, version)
	}
	r := &Record{HoldsPath: d.number(1) == 1}
	looks := d.count()
	r.Looks = slices.Grow(r.Looks, looks)
	for previous := ""; len(r.Looks) < looks && !d.bad; {
		look := Look{d.path(previous, isInTree), Sight(d.number(int(Sized)))}
		d.bad = d.bad || (look.Sight < Node || look.Sight > Whole) && (format < 4 || !look.Sight.IsGlance())
		r.Looks, previous = append(r.Looks, look), look.Path
	}
	r.Outside, r.Programs, r.Removed = d.paths(isAbsolute), d.paths(isAbsolute), d.paths(isInTree)
	if format > 1 {
		r.Temporary, r.Layout, r.Avoid = d.paths(areNames), strings.Clone(d.text()), d.outline()
	}
	if format > 2 {
		r.LastNames = d.paths(areNames)
	}
	if d.bad || d.rest != "" {
		return nil, ErrMalformed
	}
	return r, nil
}

type decoder struct {
	rest string
	bad  bool
}

func (d *decoder) number(most int) int {
	value, length := binary.Uvarint([]byte(d.rest[:min(len(d.rest), binary.MaxVarintLen32)]))
	if length <= 0 || value > uint64(most) || (length > 1 && d.rest[length-1] == 0) {
		d.bad = true
		return 0
	}
	d.rest = d.rest[length:]
	return int(value)
}

// count reads a length, which the bytes that are left bound.
func (d *decoder) count() int {
	n := d.number(MaxRecordBytes)
	if n > len(d.rest) {
		d.bad = true
		return 0
	}
	return n
}

func (d *decoder) text() (text string) {
	n := d.count()
	text, d.rest = d.rest[:n], d.rest[n:]
	return text
}

func (d *decoder) outline() (hashes Outline) {
	data := []byte(d.text())
	for hashes = slices.Grow(hashes, len(data)/hashBytes); len(data) >= hashBytes; data = data[hashBytes:] {
		hash := binary.BigEndian.Uint32(data)
		d.bad = d.bad || len(hashes) > 0 && hash <= hashes[len(hashes)-1]
		hashes = append(hashes, hash)
	}
	d.bad = d.bad || len(data) > 0
	return hashes
}

func (d *decoder) path(previous string, valid func(string) bool) string {
	path := d.text()
	d.bad = d.bad || path <= previous || !valid(path)
	return path
}

func (d *decoder) paths(valid func(string) bool) (paths []string) {
	for n, previous := d.count(), ""; len(paths) < n && !d.bad; {
		previous = d.path(previous, valid)
		paths = append(paths, previous)
	}
	return paths
}

func isInTree(path string) bool { return path == "." || areNames(path) }

func isAbsolute(path string) bool {
	names, rooted := strings.CutPrefix(path, "/")
	return rooted && areNames(names)
}

func areNames(path string) bool {
	for name := range strings.SplitSeq(path, "/") {
		if name == "" || name == "." || name == ".." {
			return false
		}
	}
	return strings.IndexByte(path, 0) < 0
}
