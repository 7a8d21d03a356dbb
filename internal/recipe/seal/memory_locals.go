package seal

import (
	"encoding/binary"
	"path"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
)

// A remembered section keeps what its local paths last held, and the digests of the directories that they
// were found in. So the next commit costs a look-up for each directory, and not for each file.

// A directory is the parent of some local paths of a section.
type directory struct {
	path       string
	references []int32
}

func (s *section) groupLocals() (directories []directory) {
	places := map[string]int{}
	for i := range s.references {
		if r := &s.references[i]; r.isLocal() {
			parent, _ := path.Split(r.path)
			if _, known := places[parent]; !known {
				places[parent], directories = len(directories), append(directories, directory{path: parent})
			}
			d := &directories[places[parent]]
			d.references = append(d.references, int32(i))
		}
	}
	return directories
}

// newListings returns a function that asks files about each directory once.
func newListings(files Files, expected int) func(path string) *content.Directory {
	lister, ok := files.(Lister)
	if !ok {
		return func(string) *content.Directory { return nil }
	}
	known := make(map[string]*content.Directory, expected)
	return func(path string) *content.Directory {
		listing, asked := known[path]
		if !asked {
			listing = lister.Listing(path)
			known[path] = listing
		}
		return listing
	}
}

// recallLocals fills in the nodes that listings settle. It returns the other local references, in order.
func (s *placedSection) recallLocals(listingOf func(path string) *content.Directory) (open []int32) {
	if last := s.unchangedLocals(listingOf); last != nil {
		s.locals = *last // with no reference open, nothing writes to them
		return nil
	}
	s.nodes = make([]*content.Node, len(s.references))
	if s.remembered == nil {
		for i := range s.references {
			if s.references[i].isLocal() {
				open = append(open, int32(i))
			}
		}
		return open
	}
	last := s.last.Load()
	if s.listings = make([]content.Digest, len(s.directories)); last != nil {
		copy(s.nodes, last.nodes)
	}
	for i, d := range s.directories {
		listing := listingOf(d.path)
		if listing == nil {
			open = append(open, d.references...)
			continue
		}
		if s.listings[i] = listing.Digest; last != nil && last.listings[i] == listing.Digest {
			continue
		}
		for _, reference := range d.references {
			if s.nodes[reference] = s.find(reference, d, listing); s.nodes[reference] == nil {
				open, s.listings[i] = append(open, reference), content.Digest{}
			}
		}
	}
	slices.Sort(open)
	return open
}

// unchangedLocals returns those of the last file to have the section, if listings settle them all, and as they were.
// Nearly every section names a tool in a directory that changes with each commit, such as the root.
func (s *section) unchangedLocals(listingOf func(path string) *content.Directory) *locals {
	if s.remembered == nil {
		return nil
	}
	last := s.last.Load()
	for i := 0; last != nil && i < len(s.directories); i++ {
		d := s.directories[i]
		listing := listingOf(d.path)
		differs := func(reference int32) bool {
			node := s.find(reference, d, listing)
			return node == nil || *node != *last.nodes[reference]
		}
		if listing == nil || listing.Digest != last.listings[i] && slices.ContainsFunc(d.references, differs) {
			return nil
		}
	}
	return last
}

// find returns what a reference into d stands for, or nil if d's listing does not settle that.
func (s *section) find(reference int32, d directory, listing *content.Directory) *content.Node {
	r := &s.references[reference]
	node := content.Find(listing.Entries, r.path[len(d.path):])
	isPlain := node != nil && (node.Kind == content.KindFile || node.Kind == content.KindDirectory)
	if !isPlain || len(r.selections) > 0 || r.isStored() {
		return nil
	}
	return node
}

// keySteps gives each step a digest of all that its encoding depends on: its text, and what its local paths hold.
func (d *draft) keySteps() {
	for i := range d.sections {
		s := &d.sections[i]
		if s.remembered == nil || s.keys != nil {
			continue
		}
		last := s.last.Load()
		if last != nil && slices.EqualFunc(s.nodes, last.nodes, func(a, b *content.Node) bool { return a == b || *a == *b }) {
			if s.nodes, s.keys = last.nodes, last.keys; slices.Equal(s.listings, last.listings) {
				continue
			}
		} else {
			s.nodes, s.keys = copyNodes(s.nodes), s.hashSteps()
		}
		s.last.Store(new(s.locals))
	}
}

// copyNodes returns nodes that keep no directory alive.
func copyNodes(nodes []*content.Node) []*content.Node {
	copies := make([]content.Node, len(nodes))
	for i, node := range nodes {
		if node != nil {
			copies[i], nodes[i] = *node, &copies[i]
		}
	}
	return nodes
}

func (s *placedSection) hashSteps() []content.Digest {
	keys := make([]content.Digest, len(s.steps))
	var text []byte
	for i := range s.steps {
		text = append(text[:0], s.spellings[i][:]...)
		for _, input := range s.steps[i].inputs {
			if node := s.nodes[input.reference]; node != nil {
				text = binary.AppendVarint(append(text, node.Digest[:]...), node.Size)
				if text = append(text, byte(node.Kind)); node.Executable {
					text[len(text)-1] |= 0x80
				}
			}
		}
		keys[i] = content.Sum(text)
	}
	return keys
}
