package oci

import (
	"archive/tar"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"slices"
	"strings"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"github.com/quarrylabs/quarry/internal/content"
)

// Layers are applied from the lowest up, as the specification has it. The library's own mutate.Extract goes from
// the top down, and so gives a hard link the bytes of whatever replaced its target later.

const (
	whiteoutPrefix = ".wh."
	opaqueWhiteout = ".wh..wh..opq"

	maxLinks     = 40 // on one path, as in Linux
	maxPathBytes = 4096
	maxNameBytes = 255
	// Of all layers together:
	maxEntries = 4_000_000
	maxBytes   = content.MaxBlobBytes
)

var (
	errLeaves      = errors.New("it leads out of the image")
	errNoDirectory = errors.New("is not a directory")
	errTooLong     = errors.New("a name or a link's target is too long or empty")
	errTooLarge    = fmt.Errorf("an image may have %d entries and %d GiB at most", maxEntries, maxBytes>>30)
)

// A place is one path of the image.
type place struct {
	node     content.Node // of a directory, only its Kind; zero for a device or pipe, which is dropped at the end
	offset   int64        // of a file, in the spool
	layer    int          // the last that wrote at or below it
	parent   *place       // the root's is itself
	children map[string]*place
}

// A root is the image, as far as its layers have been applied.
type root struct {
	top            *place
	spool          *os.File
	buffer         []byte
	layer, entries int
	bytes          int64
}

func newRoot(spool *os.File) *root {
	r := &root{top: newDirectory(), spool: spool, buffer: make([]byte, 256<<10)}
	r.top.parent = r.top
	return r
}

func newDirectory() *place {
	return &place{node: content.Node{Kind: content.KindDirectory}, children: map[string]*place{}}
}

func (r *root) apply(ctx context.Context, layer v1.Layer) error {
	stream, err := layer.Uncompressed()
	if err != nil {
		return err
	}
	defer func() { _ = stream.Close() }()
	r.layer++
	for archive := tar.NewReader(stream); ctx.Err() == nil; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			_, err = io.Copy(io.Discard, stream) // up to the compression's checksum
			return err
		} else if err != nil {
			return fmt.Errorf("it is not a whole tar archive: %w", err)
		}
		if err := r.applyEntry(header, archive); err != nil {
			return fmt.Errorf("%.200q: %w", header.Name, err)
		}
	}
	return ctx.Err()
}

func (r *root) applyEntry(header *tar.Header, body io.Reader) error {
	if r.entries > maxEntries || header.Size > maxBytes-r.bytes {
		return errTooLarge
	} else if header.Typeflag == tar.TypeXGlobalHeader {
		return nil
	}
	dir, name, err := r.locate(header.Name)
	if err != nil || dir == nil || name == "." {
		return err
	}
	if hidden, isWhiteout := strings.CutPrefix(name, whiteoutPrefix); name == opaqueWhiteout {
		r.hideBelow(dir)
		return nil
	} else if isWhiteout {
		r.hide(dir, hidden)
		return nil
	}
	made := dir.children[name]
	switch header.Typeflag {
	case tar.TypeDir:
		if made == nil || made.children == nil {
			made = newDirectory()
		}
	case tar.TypeReg, tar.TypeCont, tar.TypeGNUSparse:
		made, err = r.readFile(header, body)
	case tar.TypeSymlink:
		if made = (&place{node: content.Link(header.Linkname)}); made.node.Size == 0 || made.node.Size >= maxPathBytes {
			err = errTooLong
		}
	case tar.TypeLink:
		made, err = r.copyOf(header.Linkname)
	case tar.TypeChar, tar.TypeBlock, tar.TypeFifo:
		made = new(place)
	default:
		err = fmt.Errorf("its type %q is unknown", header.Typeflag)
	}
	if err == nil {
		r.put(dir, name, made)
	}
	return err
}

func (r *root) put(dir *place, name string, p *place) {
	p.parent, dir.children[name] = dir, p
	for r.entries++; p.layer != r.layer; p = p.parent {
		p.layer = r.layer
	}
}

// locate returns the directory of a path in a layer, and its last name. The first is nil for a whiteout whose directory
// has gone: some tools write one for each file of a tree that the layer removes or replaces.
func (r *root) locate(written string) (dir *place, name string, err error) {
	clean := path.Clean(strings.TrimLeft(written, "/"))
	names := strings.Split(clean, "/")
	if names[0] == ".." {
		return nil, "", errLeaves
	} else if len(clean) >= maxPathBytes || len(path.Base(clean)) > maxNameBytes {
		return nil, "", errTooLong
	}
	name = path.Base(clean)
	isWhiteout := strings.HasPrefix(name, whiteoutPrefix)
	dir, err = r.directory(names[:len(names)-1], isWhiteout && name != opaqueWhiteout)
	if isWhiteout && errors.Is(err, errNoDirectory) { // so nothing is there to hide
		return nil, name, nil
	}
	return dir, name, err
}

// directory follows links as a process would that had the image as its root. Unless it seeks only what lower layers
// have, it makes what is missing.
func (r *root) directory(names []string, onlyLower bool) (*place, error) {
	at := r.top
	for links := 0; len(names) > 0; {
		name := names[0]
		names = names[1:]
		switch next := at.children[name]; {
		case name == "" || name == ".":
		case name == "..":
			at = at.parent
		case len(name) > maxNameBytes:
			return nil, errTooLong
		case onlyLower && (next == nil || next.children == nil && next.layer == r.layer):
			return nil, nil //nolint:nilnil // there is none, and that is no fault
		case next == nil:
			r.put(at, name, newDirectory())
			at = at.children[name]
		case next.children != nil:
			at = next
		case next.node.Kind == content.KindLink && links < maxLinks:
			if links++; path.IsAbs(next.node.Target) {
				at = r.top
			}
			names = slices.Concat(strings.Split(next.node.Target, "/"), names)
		default:
			return nil, fmt.Errorf("%q on its way %w", name, errNoDirectory)
		}
	}
	return at, nil
}

// hide removes what lower layers have at and below a name.
func (r *root) hide(dir *place, name string) {
	if p := dir.children[name]; p != nil && p.layer == r.layer {
		r.hideBelow(p)
	} else {
		delete(dir.children, name)
	}
}

func (r *root) hideBelow(dir *place) {
	for name := range dir.children {
		r.hide(dir, name)
	}
}

func (r *root) readFile(header *tar.Header, body io.Reader) (*place, error) {
	hash, offset := sha256.New(), r.bytes
	size, err := io.CopyBuffer(io.MultiWriter(hash, r.spool), body, r.buffer)
	r.bytes += size
	ref := content.Ref{Digest: content.Digest(hash.Sum(nil)), Size: size}
	return &place{node: content.File(ref, header.Mode&0o100 != 0), offset: offset}, err
}

func (r *root) copyOf(target string) (*place, error) {
	dir, name, err := r.locate(target)
	if err != nil {
		return nil, err
	}
	p := cmp.Or(dir, new(place)).children[name]
	if p == nil || p.children != nil {
		return nil, fmt.Errorf("it is a hard link to %.200q, where there is no file", target)
	}
	return &place{node: p.node, offset: p.offset}, nil
}

func (r *root) finish(bundle *content.Bundle) (content.Node, error) { return r.hash(r.top, "", bundle) }

func (r *root) hash(p *place, at string, bundle *content.Bundle) (content.Node, error) {
	if len(at) >= maxPathBytes {
		return p.node, fmt.Errorf("%.200q: %w", at, errTooLong)
	}
	if p.node.Kind == content.KindFile {
		bundle.Add(&content.Blob{Ref: p.node.Ref, Origin: at, Open: func() (io.ReadCloser, error) {
			return io.NopCloser(io.NewSectionReader(r.spool, p.offset, p.node.Size)), nil
		}})
	}
	if p.children == nil {
		return p.node, nil
	}
	entries := make([]content.Entry, 0, len(p.children))
	for _, name := range slices.Sorted(maps.Keys(p.children)) {
		node, err := r.hash(p.children[name], at+"/"+name, bundle)
		if err != nil {
			return node, err
		} else if node.Kind != 0 {
			entries = append(entries, content.Entry{Name: name, Node: node})
		}
	}
	directory := content.NewDirectory(entries)
	if bundle.Add(directory.Blob()); directory.Size > content.MaxDirectoryBytes {
		return p.node, fmt.Errorf("%.200q has too many entries", at+"/")
	}
	return directory.Node(), nil
}
