package staging

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/localcache/trees"
)

func TestRepeatedInputsTakeTheDiskOnce(t *testing.T) {
	ref, tree := content.RefOf([]byte("text")), trees.Empty
	for range 10 {
		var draft trees.Draft
		draft.Add("file", content.File(ref, false), nil)
		draft.Add("program", content.File(ref, true), nil)
		draft.Add("left", content.Node{}, tree)
		draft.Add("right", content.Node{}, tree)
		var err error
		if tree, err = draft.Tree(); err != nil {
			t.Fatal(err)
		}
	}
	if bytes := distinctBytes(tree, map[content.Node]bool{}); bytes != ref.Size {
		t.Errorf("copies of %d bytes take %d", ref.Size, bytes)
	}
}
