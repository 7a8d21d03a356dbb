package disk

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/content"
)

func TestALostFileIsFoundWithoutAReader(t *testing.T) {
	fs := vfs.NewMem()
	s, lost := open(t, fs), noise(1, chunk.Bytes+1)
	check(t, putIn(s, 1, lost))
	check(t, putIn(s, 1, noise(2, chunk.Bytes+1)))
	check(t, fs.Remove(s.largePath(largeEntry(content.RefOf(lost)))))
	if s.DropLostFiles(t.Context()); !slices.Equal(s.Damaged(), []content.Ref{content.RefOf(lost)}) || s.Losses() != 1 {
		t.Errorf("%v are damaged, after %d losses", s.Damaged(), s.Losses())
	}
}
