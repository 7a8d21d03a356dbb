package content_test

import (
	"errors"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
)

func TestMergeGoesOnlySoDeep(t *testing.T) {
	for levels, want := range map[int]error{content.MaxMergeDepth: nil, content.MaxMergeDepth + 1: content.ErrMergeTooLarge} {
		s := shelf{}
		var mounts []content.Mount
		for _, name := range []string{"left", "right"} {
			tree := s.directory(content.Entry{Name: name, Node: file("leaf")})
			for range levels {
				tree = s.directory(content.Entry{Name: "d", Node: tree})
			}
			mounts = append(mounts, content.Mount{Path: ".", Node: tree})
		}
		if _, _, err := content.Merge(mounts, s.get); !errors.Is(err, want) {
			t.Errorf("%d levels: got %v, want %v", levels, err, want)
		}
	}
}
