package trees

import "github.com/quarrylabs/quarry/internal/content"

// Skeleton returns the directories of t, without its files and links. Its Ref and its
// Sketch are those of no other kind of tree, and it is not content that can be stored.
func (t *Tree) Skeleton() *Tree {
	t.skeletonOnce.Do(func() {
		s := new(Tree)
		var entries []content.Entry
		for i, child := range t.Children {
			if child != nil {
				bare := child.Skeleton()
				entries = append(entries, content.Entry{Name: t.Entries[i].Name, Node: bare.Node()})
				s.Children, s.Weight = append(s.Children, bare), s.Weight+1+bare.Weight
			}
		}
		s.Directory = content.NewDirectory(entries)
		s.Digest = content.Sum(append([]byte("skeleton\n"), s.Digest[:]...))
		t.skeleton = s
	})
	return t.skeleton
}
