// Package snapshot turns chosen files of the user's machine into the tree that lies under the steps of a build.
//
// Each of the project's directories is a part of that tree, and one more part holds all else at its absolute path.
package snapshot

import (
	"context"
	"io"
	"path"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/layout"
)

// A Snapshot is filled by Add and List, and is immutable and safe for concurrent use after Finish.
type Snapshot struct {
	files    *disk.Table
	visible  func(disk.ID) bool
	nodes    map[disk.ID]content.Node
	children map[disk.ID][]disk.ID
	wanted   []disk.ID // those whose bytes are sent

	bundle *content.Bundle
	parts  map[string]content.Node
}

var placeholder = content.File(content.RefOf(nil), false)

// New returns an empty Snapshot, which takes only what is visible.
func New(files *disk.Table, visible func(disk.ID) bool) *Snapshot {
	return &Snapshot{files: files, visible: visible, nodes: map[disk.ID]content.Node{}, children: map[disk.ID][]disk.ID{}, bundle: new(content.Bundle)}
}

// Add puts in a file, a link or a directory with nothing in it, if there is one.
// Of a .git, where the credentials of remotes are kept, a Snapshot takes at most the name.
func (s *Snapshot) Add(id disk.ID) {
	if node, added := s.nodes[id]; (!added || node.Kind == content.KindFile) && (s.files.Stat(id).IsDir() || !layout.IsGits(s.files.Path(id))) && s.name(id) {
		s.nodes[id], s.wanted = content.Node{}, append(s.wanted, id)
	}
}

// List puts in the names that a directory holds. A file that is not added too is empty.
func (s *Snapshot) List(dir disk.ID) {
	names, _ := disk.ReadNames(s.files.Path(dir)) // a step that needs them is found out
	for _, name := range names {
		id := s.files.Child(dir, name)
		if _, added := s.nodes[id]; !s.files.Stat(id).IsRegular() {
			s.Add(id)
		} else if !added && s.name(id) {
			s.nodes[id] = placeholder
		}
	}
}

// name enters id in its directory, and reports whether it may be there.
func (s *Snapshot) name(id disk.ID) bool {
	if _, added := s.nodes[id]; added {
		return true
	}
	if stat := s.files.Stat(id); !stat.IsRegular() && !stat.IsDir() && !stat.IsLink() || !s.visible(id) || layout.IsGits(s.files.Path(s.files.Parent(id))) {
		return false
	}
	for ; id != disk.Root; id = s.files.Parent(id) {
		parent := s.files.Parent(id)
		s.children[parent] = append(s.children[parent], id)
		if _, added := s.nodes[parent]; added {
			break
		}
		s.nodes[parent] = content.Node{Kind: content.KindDirectory}
	}
	return true
}

// Finish reads the files. parts gives the name of each part, by its directory, and must have disk.Root.
func (s *Snapshot) Finish(parts map[disk.ID]string) {
	s.files.Hash(s.wanted)
	for _, id := range s.wanted {
		node := s.files.Node(id)
		if s.nodes[id] = node; node.Kind == content.KindFile {
			origin := s.files.Path(id)
			s.bundle.Add(&content.Blob{Ref: node.Ref, Origin: origin, Open: func() (io.ReadCloser, error) {
				file, err := disk.Open(origin)
				if err != nil {
					return nil, &content.ChangedError{Origin: origin}
				}
				return file, nil
			}})
		}
	}
	s.bundle.Add(content.BytesBlob(nil))
	s.parts = map[string]content.Node{}
	for dir, name := range parts {
		s.parts[name] = s.directory(dir, parts)
	}
}

func (s *Snapshot) directory(dir disk.ID, parts map[disk.ID]string) content.Node {
	var entries []content.Entry
	for _, id := range s.children[dir] {
		node := s.nodes[id]
		if node.Kind == 0 || parts[id] != "" {
			continue
		} else if node.Kind == content.KindDirectory {
			node = s.directory(id, parts)
		}
		entries = append(entries, content.Entry{Name: s.files.Name(id), Node: node})
	}
	directory := content.NewDirectory(entries)
	s.bundle.Add(directory.Blob())
	return directory.Node()
}

// Has reports whether a file has been added.
func (s *Snapshot) Has(id disk.ID) bool {
	_, added := s.nodes[id]
	return added
}

// Sends reports whether a file has been added for more than its name. Call it before Finish.
func (s *Snapshot) Sends(id disk.ID) bool { return s.Has(id) && s.nodes[id] != placeholder }

// Node returns what steps find at id, as disk.Table.Node does.
func (s *Snapshot) Node(id disk.ID) content.Node { return s.nodes[id] }

// Children returns what steps find in a directory.
func (s *Snapshot) Children(dir disk.ID) []disk.ID { return s.children[dir] }

// Sources returns the local path by which a recipe names each part.
func (s *Snapshot) Sources() map[string]string {
	sources := map[string]string{}
	for name := range s.parts {
		sources[name] = "./" + name
	}
	return sources
}

// Upload makes the files durable, so that recipes which share them need not each send them.
func (s *Snapshot) Upload(ctx context.Context, store content.Store) error {
	var roots []content.Ref
	for _, part := range s.parts {
		roots = append(roots, part.Ref)
	}
	_, err := store.Upload(ctx, s.bundle, roots)
	return err
}

// Seal seals a recipe whose local paths are among Sources.
func (s *Snapshot) Seal(ctx context.Context, recipe []byte) (*client.Sealed, error) {
	return client.SealFrom(ctx, files{s, recipe}, s.bundle, "/translation")
}

// files implements seal.Files.
type files struct {
	*Snapshot
	recipe []byte
}

func (f files) Locate(_ context.Context, name string) (string, error) { return name, nil }

func (f files) Read(context.Context, string) ([]byte, error) { return f.recipe, nil }

func (f files) Resolve(_ context.Context, paths []string) ([]content.Node, error) {
	nodes := make([]content.Node, len(paths))
	for i := range paths {
		nodes[i] = f.parts[path.Base(paths[i])]
	}
	return nodes, nil
}
