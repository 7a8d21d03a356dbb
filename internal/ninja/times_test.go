package ninja

import (
	"bytes"
	"encoding/gob"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

func TestOldTimesOfTheFifthVersionAreRenewed(t *testing.T) {
	check := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	dir, err := realDir(t.TempDir())
	output, old := filepath.Join(dir, "out"), time.Unix(1e9, 0)
	var list bytes.Buffer
	check(err, gob.NewEncoder(&list).Encode(map[string]int64{output: old.UnixNano()}), state.IgnoreInGit(dir))
	for name, text := range map[string][]byte{"build.ninja": nil, "out": nil, oldTimesFile: list.Bytes()} {
		check(os.WriteFile(filepath.Join(dir, name), text, 0o666))
	}
	p, err := Open(Options{Dir: dir, File: "build.ninja"}, silence{})
	check(err, os.Chtimes(output, old, old))
	p.setShifts(map[dated]shift{})

	check(p.onDisk().renewOldTimes())

	shifts, err := readShifts(dir)
	check(err)
	p.setShifts(shifts)
	now := disk.StatOf(output).Modified
	if alone := p.onDisk().timeAlone("out", now); now <= old.UnixNano() || alone != old.UnixNano() {
		t.Errorf("its time is %d, and would be %d under ninja alone; it was %d", now, alone, old.UnixNano())
	}
	if disk.StatOf(filepath.Join(dir, oldTimesFile)).Exists() {
		t.Error("the old list is still there")
	}
}
