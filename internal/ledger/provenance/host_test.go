package provenance

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
)

func TestOnlyTheMarksOfNodesThatAreLongGoneArePruned(t *testing.T) {
	marks, position := filepath.Join(t.TempDir(), "marks"), raftlog.Position{Term: 2, Index: 7}
	open := func(name, dataDir string) *Host {
		mark, err := openMark(filepath.Join(marks, name), dataDir)
		if err != nil {
			t.Fatal(err)
		}
		h := &Host{mark: mark}
		t.Cleanup(h.Close)
		return h
	}
	present, gone := t.TempDir(), filepath.Join(t.TempDir(), "gone")
	nodes := map[string]struct {
		dataDir    string
		age        time.Duration
		runs, kept bool
	}{
		"stopped":           {present, 2 * markLife, false, true},
		"being rolled back": {gone, markLife / 2, false, true},
		"in a container":    {gone, 2 * markLife, true, true},
		"deleted":           {gone, 2 * markLife, false, false},
	}
	for name, node := range nodes {
		h := open(name, node.dataDir)
		if h.Remember(position); !node.runs {
			h.Close()
		}
		if err := os.Chtimes(filepath.Join(marks, name), time.Time{}, time.Now().Add(-node.age)); err != nil {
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
