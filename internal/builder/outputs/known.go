package outputs

// This file makes an output of files that were hashed as they arrived. The disk has no say in it: bytes that differ
// there fail the upload.

import (
	"crypto/sha256"
	"hash"
	"io"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/localcache/blobs"
	"github.com/quarrylabs/quarry/internal/localcache/trees"
	"github.com/quarrylabs/quarry/internal/step"
)

// A Hasher takes the bytes of one file.
type Hasher struct {
	sum    hash.Hash
	summer blobs.Summer
	size   int64
}

// NewHasher returns one that has taken none.
func NewHasher() *Hasher { return &Hasher{sum: sha256.New()} }

// Write never fails.
func (h *Hasher) Write(data []byte) (int, error) {
	h.sum.Write(data)
	h.size += int64(len(data))
	return h.summer.Write(data)
}

// Ref names the bytes so far.
func (h *Hasher) Ref() content.Ref {
	return content.Ref{Digest: content.Digest(h.sum.Sum(nil)), Size: h.size}
}

// Known returns the output of that name in source.Upper. Its files are plain, and are given by their paths inside it.
// An output that is itself a file has the path "".
func Known(source Source, name string, files map[string]*Hasher) (*Result, error) {
	c := &collector{Source: source, result: &Result{}}
	node, _, err := c.known(&place{path: name}, files)
	c.result.Outputs = []content.Entry{{Name: name, Node: node}}
	return c.result, err
}

func (c *collector) known(p *place, files map[string]*Hasher) (content.Node, *trees.Tree, error) {
	if hashed := files[""]; hashed != nil {
		file := File{hashed.Ref(), hashed.summer.Sums(), c.Upper + "/" + p.path}
		if file.Size > content.MaxBlobBytes {
			return content.Node{}, nil, step.Fail(step.LimitExceeded, "%q passes %d GiB", p.path, content.MaxBlobBytes>>30)
		}
		c.result.Written = append(c.result.Written, file)
		c.result.Bundle.Add(&content.Blob{Ref: file.Ref, Open: c.opener(file.path), Origin: p.path})
		return content.File(file.Ref, false), nil, nil
	}
	members := map[string]map[string]*Hasher{}
	for path, hashed := range files {
		name, rest, _ := strings.Cut(path, "/")
		if members[name] == nil {
			members[name] = map[string]*Hasher{}
		}
		members[name][rest] = hashed
	}
	var draft trees.Draft
	for name, below := range members {
		node, tree, err := c.known(&place{path: p.path + "/" + name}, below)
		if err != nil {
			return content.Node{}, nil, err
		}
		draft.Add(name, node, tree)
	}
	tree, err := c.join(p, &draft)
	if err != nil {
		return content.Node{}, nil, err
	}
	return tree.Node(), tree, nil
}

// opener is for the blob of a written file.
func (c *collector) opener(path string) func() (io.ReadCloser, error) {
	return func() (io.ReadCloser, error) {
		file, err := openFile(path)
		if err != nil {
			return nil, err
		}
		return countedFile{file, c.Sending}, nil
	}
}
