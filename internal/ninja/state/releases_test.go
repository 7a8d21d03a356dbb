package state

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
)

// loadRelease stores what makeState returns for a directory that holds the files, as a release would have, and loads that.
func loadRelease(t *testing.T, version string, files []string, makeState func(dir string) any) *State {
	t.Helper()
	dir, err := filepath.EvalSymlinks(t.TempDir())
	check(t, err)
	for _, name := range files {
		check(t, os.WriteFile(filepath.Join(dir, name), []byte(name), 0o666))
	}
	out := bytes.NewBufferString("quarry ninja state " + version + "\n")
	check(t, gob.NewEncoder(out).Encode(makeState(dir)))
	check(t, os.Mkdir(filepath.Join(dir, Dir), 0o777))
	check(t, os.WriteFile(filepath.Join(dir, file), binary.LittleEndian.AppendUint64(out.Bytes(), xxhash.Sum64(out.Bytes())), 0o666))
	s, err := Load(dir)
	check(t, err)
	return s
}

func TestVersion1TellsWhichEdgeCreatedAFile(t *testing.T) {
	type stat struct {
		Mode                    fs.FileMode
		Inode                   uint64
		Size, Modified, Changed int64
	}
	type written struct {
		Edge    string
		Stat    stat
		Created bool
	}
	names := []string{"created", "edited", "replaced", "adopted"}
	s := loadRelease(t, "1", names, func(dir string) any {
		all := map[string]written{}
		for _, name := range names {
			now := disk.StatOf(dir + "/" + name)
			all[dir+"/"+name] = written{"stamp", stat{Size: now.Size, Modified: now.Modified}, name != "replaced"}
		}
		check(t, os.WriteFile(dir+"/edited", nil, 0o666))
		return struct {
			Dir     string
			Paths   []string
			Written map[string]written
			Adopted map[string]bool
		}{dir, []string{"a.h"}, all, map[string]bool{dir + "/adopted": true}}
	})
	r := s.Records["stamp"]
	if r == nil || r.Command != 0 || len(r.Wrote) != 1 || s.Files.Name(r.Wrote[0].File) != "created" || r.Wrote[0].After != s.Files.Sign(r.Wrote[0].File, disk.Bytes) {
		t.Errorf("got %+v", r)
	}
}

func TestVersion3KeepsItsWrites(t *testing.T) {
	type write struct {
		File          disk.ID
		Dated         bool
		padding       [3]byte
		Before, After disk.Signature
	}
	type record struct {
		Command uint64
		Wrote   disk.Packed[write]
	}
	type kept struct {
		Dir       string
		Records   map[string]*record
		Leftovers map[string]struct{ Modified, Tried int64 }
	}
	s := loadRelease(t, "3", nil, func(dir string) any {
		files := disk.New()
		wrote := []write{{files.Below(disk.Root, dir+"/side"), true, [3]byte{1, 2, 3}, 4, 5}}
		return struct {
			Kept  kept
			Files disk.Saved
		}{kept{dir, map[string]*record{"stamp": {7, wrote}}, map[string]struct{ Modified, Tried int64 }{"left": {8, 9}}}, files.Save()}
	})
	r, want := s.Records["stamp"], Write{File: s.Files.Below(disk.Root, s.Dir+"/side"), Dated: true, Before: 4, After: 5}
	if r == nil || !r.Old || len(r.Wrote) != 1 || r.Wrote[0] != want || s.Leftovers["left"].Modified != 8 || s.Times == nil {
		t.Errorf("got %+v and %+v", r, s.Leftovers)
	}
}
