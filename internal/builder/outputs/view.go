// Package outputs reads what a step left in its working directory.
//
// It sees that directory as the overlay showed it: the upper directory
// over the input tree. Untouched inputs cost no system call. Links are
// resolved here, one name at a time, and the kernel is never given a path that
// passes through one, so nothing outside the upper directory is ever read.
package outputs

import (
	"errors"
	"io/fs"
	"os"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/localcache/blobs"
	"github.com/quarrylabs/quarry/internal/localcache/trees"
	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/step"
)

// An unreachable says why a path names nothing usable. It is the step's doing.
type unreachable string

func (u unreachable) Error() string { return string(u) }

// Is makes absence look as it does on a disk.
func (u unreachable) Is(target error) bool { return u == errAbsent && target == fs.ErrNotExist }

const (
	errAbsent       unreachable = "no such file or directory"
	errNotDirectory unreachable = "one of its parents is not a directory"
	errOutside      unreachable = "it leads out of the working directory"
	errLinkLoop     unreachable = "it passes through too many links"
	errNotFile      unreachable = "it is not a file"
)

func isUnreachable(err error) bool {
	_, ok := errors.AsType[unreachable](err)
	return ok
}

// A place is one path of the working directory.
type place struct {
	path    string // without links; "" is the root
	parent  *place
	node    content.Node // only Kind and Target until it is hashed; no Kind for a socket or pipe
	tree    *trees.Tree  // of a directory, once it is hashed
	sums    blobs.Sums   // of a written file, likewise
	lower   *trees.Tree  // the inputs that show through a directory
	written bool         // it is in the upper directory
	hashed  bool

	upper    map[string]fs.FileMode // a written directory's entries, once it is listed
	children map[string]*place
}

type view struct {
	upperDir string // "": nothing is written
	root     *place
	layout   *step.Workspace // where the step saw it
	listed   int
}

func newView(upperDir string, inputs *trees.Tree) *view {
	root := &place{node: content.Node{Kind: content.KindDirectory}, lower: inputs, written: upperDir != ""}
	return &view{upperDir: upperDir, root: root, layout: new(step.Workspace)}
}

func (v *view) onDisk(p *place) string { return v.upperDir + "/" + p.path }

func (p *place) join(name string) string {
	if p.path == "" {
		return name
	}
	return p.path + "/" + name
}

func (v *view) list(dir *place) error {
	if !dir.written || dir.upper != nil {
		return nil
	}
	entries, err := os.ReadDir(v.onDisk(dir))
	if err != nil {
		return err
	}
	if v.listed += len(entries); v.listed > trees.MaxEntries {
		return step.Fail(step.LimitExceeded, "the step wrote more than %d files", trees.MaxEntries)
	}
	dir.upper = make(map[string]fs.FileMode, len(entries))
	for _, entry := range entries {
		dir.upper[entry.Name()] = entry.Type()
	}
	return nil
}

// child returns an entry of dir, or errAbsent.
func (v *view) child(dir *place, name string) (*place, error) {
	if known := dir.children[name]; known != nil {
		return known, nil
	}
	if err := v.list(dir); err != nil {
		return nil, err
	}
	node, tree, isInput := dir.lower.Child(name)
	mode, written := dir.upper[name]
	if sandbox.IsWhiteout(mode) || (!written && !isInput) {
		return nil, errAbsent
	}
	p := &place{path: dir.join(name), parent: dir, node: node, tree: tree, lower: tree, written: written, hashed: !written}
	if written {
		if err := v.inspect(p, mode); err != nil {
			return nil, err
		}
	}
	dir.adopt(name, p)
	return p, nil
}

func (p *place) adopt(name string, child *place) {
	if p.children == nil {
		p.children = map[string]*place{}
	}
	p.children[name] = child
}

// inspect puts what the step wrote at p in the place of the input.
func (v *view) inspect(p *place, mode fs.FileMode) error {
	if len(p.path) > trees.MaxPathBytes {
		return errPathTooLong(p.path)
	}
	p.node, p.tree = content.Node{}, nil
	switch {
	case mode.IsRegular():
		p.node.Kind = content.KindFile
	case mode.IsDir():
		p.node.Kind = content.KindDirectory
		if from, absolute := strings.CutPrefix(sandbox.Redirect(v.onDisk(p)), "/"); absolute {
			_, p.lower = v.root.lower.Locate(from)
		} else if from != "" {
			_, p.lower, _ = p.parent.lower.Child(from)
		}
		if p.lower == nil || sandbox.IsOpaque(v.onDisk(p)) {
			p.lower = trees.Empty
		}
	case mode&fs.ModeSymlink != 0:
		target, err := os.Readlink(v.onDisk(p))
		p.node, p.hashed = content.Link(target), true
		return err
	}
	return nil
}

func errPathTooLong(path string) error {
	return step.Fail(step.LimitExceeded, "the path %.64q... is longer than %d bytes", path, trees.MaxPathBytes)
}

// Parents lists the directories that must exist for a step's outputs, without
// links, each after its own parent. It leaves out those that an input makes
// impossible: the step must then replace that input, or miss its output.
func Parents(inputs *trees.Tree, outputs []step.Output) ([]string, error) {
	v := newView("", inputs)
	var parents []string
	lookup := func(dir *place, name string) (*place, error) {
		seen := dir.children[name] != nil
		p, err := v.child(dir, name)
		if err != nil {
			p = &place{path: dir.join(name), parent: dir, node: content.Node{Kind: content.KindDirectory}, lower: trees.Empty}
			dir.adopt(name, p)
		}
		if len(p.path) > trees.MaxPathBytes || len(name) > trees.MaxNameBytes {
			return nil, errPathTooLong(p.path)
		}
		if !seen && p.node.Kind == content.KindDirectory {
			parents = append(parents, p.path)
		}
		return p, nil
	}
	for _, output := range outputs {
		if slash := strings.LastIndexByte(output.Path, '/'); slash >= 0 {
			if _, err := v.resolve(output.Path[:slash], true, lookup); err != nil && !isUnreachable(err) {
				return nil, err
			}
		}
	}
	return parents, nil
}
