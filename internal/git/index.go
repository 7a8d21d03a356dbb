package git

// This file lists what a checkout tracks. It reads the index itself, as gitformat-index(5) describes it, since git
// takes a fifth as long for that as a whole scan does. See journal/ignored-files.md.
//
// Invariant: the listing is that of git ls-files. Git says where the index is and whether the repository may be read,
// and it lists any index that is not in one plain file.

import (
	"context"
	"crypto/sha1" //nolint:gosec // Only its size is used.
	"crypto/sha256"
	"encoding/binary"
	"os"
	"strings"
	"unsafe"

	"golang.org/x/sync/errgroup"
)

// ReadIndex finds out what the checkout tracks, unless that is known.
func (c *Checkout) ReadIndex(ctx context.Context) error {
	if !c.indexed {
		c.index, c.err = c.listIndex(ctx)
		c.indexed = true
	}
	return c.err
}

var hashSizes = map[string]int{"sha1": sha1.Size, "sha256": sha256.Size}

func (c *Checkout) listIndex(ctx context.Context) ([]string, error) {
	const usualFormat, usualFile = "sha1", ".git/index"
	var output string
	var asking errgroup.Group
	asking.Go(func() (err error) {
		output, err = c.run(ctx, "", "rev-parse", "--show-object-format", "--git-path", "index")
		return err
	})
	names, isPlain := parseIndex(readIndex(c.absolute(usualFile)), hashSizes[usualFormat]) // meanwhile
	if err := asking.Wait(); err != nil {
		return nil, err
	}
	if format, file, _ := strings.Cut(strings.TrimSuffix(output, "\n"), "\n"); format != usualFormat || file != usualFile {
		names, isPlain = parseIndex(readIndex(c.absolute(file)), hashSizes[format])
	}
	if isPlain {
		return names, nil
	}
	listing, err := c.run(ctx, "", "ls-files", "-z")
	return records(listing), err
}

// readIndex returns nil after an error, which git will report. Most of its time goes to faulting in fresh memory,
// which several threads can do at once.
func readIndex(name string) []byte {
	const pieceBytes = 1 << 20
	file, err := os.Open(name)
	if err != nil {
		return nil
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil
	}
	data := make([]byte, info.Size())
	var pieces errgroup.Group
	for offset := 0; offset < len(data); offset += pieceBytes {
		pieces.Go(func() error {
			_, err := file.ReadAt(data[offset:min(offset+pieceBytes, len(data))], int64(offset))
			return err
		})
	}
	if pieces.Wait() != nil {
		return nil
	}
	return data
}

// parseIndex returns the names in an index of version 2 or 3, which share its bytes. It reports false for one that is
// damaged, or that needs more than its own entries, as a split or a sparse one does.
func parseIndex(data []byte, hashSize int) (names []string, isPlain bool) {
	const (
		headerBytes, statBytes, flagBytes = 12, 40, 2
		extendedFlag, lengthMask          = 0x4000, 0xfff
		extensionHeaderBytes              = 8
	)
	order, fixed := binary.BigEndian, statBytes+hashSize+flagBytes
	if hashSize == 0 || len(data) < headerBytes+hashSize ||
		string(data[:8]) != "DIRC\x00\x00\x00\x02" && string(data[:8]) != "DIRC\x00\x00\x00\x03" {
		return nil, false
	}
	text := unsafe.String(&data[0], len(data)) // nobody changes the bytes
	count, at, end := int(order.Uint32(data[8:])), headerBytes, len(data)-hashSize
	names = make([]string, 0, min(count, len(data)/fixed))
	for range count {
		if at+fixed+flagBytes > end {
			return nil, false
		}
		flags, start := order.Uint16(data[at+fixed-flagBytes:]), at+fixed
		if flags&extendedFlag != 0 {
			start += flagBytes
		}
		name, _, isWhole := strings.Cut(text[start:end], "\x00")
		if !isWhole || min(len(name), lengthMask) != int(flags&lengthMask) || len(names) > 0 && name < names[len(names)-1] {
			return nil, false
		}
		names = append(names, name)
		at += (start - at + len(name) + 8) &^ 7 // it is padded with one to eight zeros
	}
	// A reader may pass over an extension whose name begins with a capital.
	for at+extensionHeaderBytes <= end && 'A' <= data[at] && data[at] <= 'Z' {
		at += extensionHeaderBytes + int(order.Uint32(data[at+4:]))
	}
	return names, at == end
}
