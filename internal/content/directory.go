package content

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
)

// MaxDirectoryBytes bounds one encoded directory: about a million entries.
const MaxDirectoryBytes = 128 << 20

// Field numbers of the Remote Execution API's Directory message and its parts.
const (
	fieldFiles       protowire.Number = 1
	fieldDirectories protowire.Number = 2
	fieldLinks       protowire.Number = 3

	fieldName       protowire.Number = 1
	fieldValue      protowire.Number = 2 // a Digest message, or a link's target
	fieldExecutable protowire.Number = 4

	fieldHash protowire.Number = 1
	fieldSize protowire.Number = 2
)

// A Directory is one level of a tree. It is immutable, so it may be shared.
type Directory struct {
	Ref
	Entries []Entry // sorted by name; files, directories and links
}

// NewDirectory takes entries with distinct, valid names, and sorts them in place.
func NewDirectory(entries []Entry) *Directory {
	slices.SortFunc(entries, compareNames)
	var room [8 << 10]byte // most fit on the stack
	encoded := appendEntries(slices.Grow(room[:0], typicalEntryBytes*len(entries)), entries)
	return &Directory{Ref: RefOf(encoded), Entries: entries}
}

// The sizes of an encoded entry.
const (
	typicalEntryBytes = 112
	leastFileBytes    = 73
)

func compareNames(a, b Entry) int { return strings.Compare(a.Name, b.Name) }

// Node returns the Node that stands for d.
func (d *Directory) Node() Node { return Node{Ref: d.Ref, Kind: KindDirectory} }

// Find points to the Node of that name in entries, which are sorted by name, or returns nil.
func Find(entries []Entry, name string) *Node {
	low, high := 0, len(entries)
	for low < high {
		middle := int(uint(low+high) / 2)
		switch order := strings.Compare(entries[middle].Name, name); {
		case order == 0:
			return &entries[middle].Node
		case order < 0:
			low = middle + 1
		default:
			high = middle
		}
	}
	return nil
}

// Names returns the names of d's entries.
func (d *Directory) Names() []string {
	names := make([]string, len(d.Entries))
	for i := range names {
		names[i] = d.Entries[i].Name
	}
	return names
}

// Encode returns the bytes that d's digest covers.
func (d *Directory) Encode() []byte { return appendEntries(make([]byte, 0, d.Size), d.Entries) }

func appendEntries(out []byte, entries []Entry) []byte {
	// The format groups entries by field.
	for kind := KindFile; kind <= KindLink; kind++ {
		for i := range entries {
			if entry := &entries[i]; entry.Kind == kind {
				out = appendField(out, entry)
			}
		}
	}
	return out
}

// appendField uses that field numbers and kinds coincide.
func appendField(out []byte, entry *Entry) []byte {
	out = protowire.AppendTag(out, protowire.Number(entry.Kind), protowire.BytesType)
	start := len(out) + 1 // the length takes one byte, unless the name is long
	out = appendEntry(append(out, 0), entry)
	length := uint64(len(out) - start)
	if length < 0x80 {
		out[start-1] = byte(length)
		return out
	}
	var prefix [binary.MaxVarintLen64]byte
	return slices.Replace(out, start-1, start, protowire.AppendVarint(prefix[:0], length)...)
}

func appendEntry(out []byte, entry *Entry) []byte {
	out = protowire.AppendTag(out, fieldName, protowire.BytesType)
	out = protowire.AppendString(out, entry.Name)
	out = protowire.AppendTag(out, fieldValue, protowire.BytesType)
	if entry.Kind == KindLink {
		return protowire.AppendString(out, entry.Target)
	}
	lengthAt := len(out) // a Digest message is under 128 bytes, so its length takes one
	out = protowire.AppendTag(append(out, 0), fieldHash, protowire.BytesType)
	out = hex.AppendEncode(append(out, 2*byte(len(entry.Digest))), entry.Digest[:])
	if entry.Size != 0 {
		out = protowire.AppendTag(out, fieldSize, protowire.VarintType)
		out = protowire.AppendVarint(out, uint64(entry.Size))
	}
	out[lengthAt] = byte(len(out) - lengthAt - 1)
	if entry.Executable {
		out = append(protowire.AppendTag(out, fieldExecutable, protowire.VarintType), 1)
	}
	return out
}

var errMalformedDirectory = errors.New("malformed directory")

// DecodeDirectory accepts exactly what Encode writes, so no name in the result
// can lead out of the directory or stand for two things.
func DecodeDirectory(data []byte) (*Directory, error) {
	entries := make([]Entry, 0, len(data)/leastFileBytes)
	for rest := data; len(rest) > 0; {
		field, body, tail := cutBytesField(rest)
		if field < fieldFiles || field > fieldLinks {
			return nil, errMalformedDirectory
		}
		entry := decodeEntry(Kind(field), body)
		if entry.Name == "" || entry.Name == "." || entry.Name == ".." || strings.ContainsAny(entry.Name, "/\x00") || entry.Size < 0 {
			return nil, fmt.Errorf("%w: bad entry %q", errMalformedDirectory, entry.Name)
		}
		entries, rest = append(entries, entry), tail
	}
	slices.SortFunc(entries, compareNames)
	entries = slices.CompactFunc(entries, func(a, b Entry) bool { return a.Name == b.Name })
	// Comparing with a fresh encoding rejects every irregularity in one place.
	if !bytes.Equal(appendEntries(make([]byte, 0, len(data)), entries), data) {
		return nil, errMalformedDirectory
	}
	return &Directory{Ref: RefOf(data), Entries: slices.Clone(entries)}, nil
}

func decodeEntry(kind Kind, body []byte) Entry {
	_, name, body := cutBytesField(body)
	_, value, body := cutBytesField(body)
	if kind == KindLink {
		return Entry{string(name), Link(string(value))}
	}
	entry := Entry{string(name), Node{Kind: kind, Executable: kind == KindFile && len(body) > 0}}
	_, digits, value := cutBytesField(value)
	if len(digits) == 2*len(entry.Digest) {
		_, _ = hex.Decode(entry.Digest[:], digits) // bad digits fail the caller's comparison
	}
	if len(value) > 0 {
		size, _ := protowire.ConsumeVarint(value[1:])
		entry.Size = int64(size)
	}
	return entry
}

// cutBytesField splits off a length-delimited field. Its number is 0 if there is none.
func cutBytesField(data []byte) (field protowire.Number, value, rest []byte) {
	field, _, tagLength := protowire.ConsumeTag(data)
	if tagLength < 0 {
		return 0, nil, nil
	}
	value, length := protowire.ConsumeBytes(data[tagLength:])
	if length < 0 {
		return 0, nil, nil
	}
	return field, value, data[tagLength+length:]
}
