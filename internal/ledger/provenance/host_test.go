package provenance

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
)

func TestOnlyTheBookmarksOfNodesThatAreLongGoneArePruned(t *testing.T) {
	bookmarks, position := filepath.Join(t.TempDir(), "bookmarks"), raftlog.Position{Term: 2, Index: 7}
	open := func(name, dataDir string) *Host {
		bookmark, err := openBookmark(filepath.Join(bookmarks, name), dataDir)
		if err != nil {
			t.Fatal(err)
		}
		h := &Host{bookmark: bookmark}
		t.Cleanup(h.Close)
		return h
	}
	present, gone := t.TempDir(), filepath.Join(t.TempDir(), "gone")
	nodes := map[string]struct {
		dataDir    string
		age        time.Duration
		runs, kept bool
	}{
		"stopped":           {present, 2 * bookmarkLife, false, true},
		"being rolled back": {gone, bookmarkLife / 2, false, true},
		"in a container":    {gone, 2 * bookmarkLife, true, true},
		"deleted":           {gone, 2 * bookmarkLife, false, false},
	}
	for name, node := range nodes {
		h := open(name, node.dataDir)
		if h.Remember(position); !node.runs {
			h.Close()
		}
		if err := os.Chtimes(filepath.Join(bookmarks, name), time.Time{}, time.Now().Add(-node.age)); err != nil {
			t.Fatal(err)
		}
	}
	open("another", present)
	for name, node := range nodes {
		if got := open(name, present).Recall(); (got == position) != node.kept {
			t.Errorf("%s: it recalls %v", name, got)
		}
	}
}
