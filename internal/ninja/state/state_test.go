package state

import (
	"encoding/binary"
	"os"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func saved(t *testing.T) string {
	t.Helper()
	s, err := Load(t.TempDir())
	check(t, err)
	s.Records["a.o"], s.Changed = new(Record), true
	check(t, s.Save())
	if s, err = Load(s.Dir); err != nil || len(s.Records) != 1 {
		t.Fatalf("got %+v, %v", s, err)
	}
	return s.Dir
}

func TestOnlyUsedPathsAreKept(t *testing.T) {
	s, err := Load(saved(t))
	check(t, err)
	s.Files.Below(disk.Root, "/p/not/in/any/record")
	s.Records["a.o"].Missed, s.Changed = []disk.ID{s.Files.Below(disk.Root, "/p/a.h")}, true
	check(t, s.Save())
	s, err = Load(s.Dir)
	check(t, err)
	if path := s.Files.Path(s.Records["a.o"].Missed[0]); path != "/p/a.h" || s.Files.Len() != 3 {
		t.Errorf("the record names %s, among %d paths", path, s.Files.Len())
	}
}

func TestACopyClaimsNoResultOfTheOriginal(t *testing.T) {
	dir := t.TempDir()
	check(t, os.CopyFS(dir, os.DirFS(saved(t))))
	if s, err := Load(dir); err != nil || len(s.Records) != 0 {
		t.Errorf("got %+v, %v", s, err)
	}
}

func TestDamageGivesAnEmptyState(t *testing.T) {
	dir := saved(t)
	whole, err := os.ReadFile(path.Join(dir, file))
	check(t, err)
	flipped := slices.Clone(whole)
	flipped[len(flipped)/2] ^= 1
	later := []byte("quarry ninja state 1000\n")
	for _, c := range []struct {
		data []byte
		want string
	}{{nil, "damaged"}, {whole[:len(whole)-1], "damaged"}, {flipped, "damaged"}, {binary.LittleEndian.AppendUint64(later, xxhash.Sum64(later)), "version"}} {
		check(t, os.WriteFile(path.Join(dir, file), c.data, 0o666))
		if s, err := Load(dir); err == nil || !strings.Contains(err.Error(), c.want) || len(s.Records) != 0 {
			t.Errorf("got %+v, %v, want %q", s, err, c.want)
		}
	}
}
