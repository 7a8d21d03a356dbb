package backup_test

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/ledger/backup"
	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/ledger/ledgertest"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/wire"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, files vfs.FS) (*state.State, *disk.Disk) {
	t.Helper()
	d, err := disk.Lock(files, "dir")
	must(t, err)
	t.Cleanup(func() { _ = d.Close() })
	must(t, d.Open())
	s := state.New(d)
	must(t, s.Load())
	return s, d
}

func apply(t testing.TB, s *state.State, facts ...*wire.Fact) []state.Outcome {
	t.Helper()
	outcomes, err := s.Apply(s.Applied()+1, facts)
	must(t, err)
	return outcomes
}

func filled(t testing.TB, entries int) (*state.State, *disk.Disk) {
	t.Helper()
	facts := []*wire.Fact{
		{Kind: &wire.Fact_CacheStarted{CacheStarted: &wire.Receipt{Node: "cache-1", Incarnation: 7}}},
		{Kind: &wire.Fact_BuilderSeen{BuilderSeen: &wire.BuilderSeen{Name: "builder-1", Up: true}}},
		{Kind: &wire.Fact_BuildAccepted{BuildAccepted: &wire.BuildAccepted{Id: "unfinished"}}},
		{Kind: &wire.Fact_Quarantined{Quarantined: &wire.QuarantineRule{Key: "k", Builder: "builder-1"}}},
	}
	for i := range entries {
		facts = append(facts, ledgertest.Result(i, "x"))
	}
	s, d := open(t, vfs.NewMem())
	apply(t, s, append(facts, ledgertest.Result(0, "other"))...)
	return s, d
}

// meddler calls a function before each write.
type meddler struct {
	io.Writer
	meddle func()
}

func (m meddler) Write(data []byte) (int, error) {
	m.meddle()
	return m.Writer.Write(data)
}

func write(s *state.State, meddle func()) ([]byte, error) {
	snapshot, err := s.Snapshot()
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	var file bytes.Buffer
	err = backup.Write(meddler{&file, meddle}, snapshot, "old")
	return file.Bytes(), err
}

func TestBackupIsOfOneMomentAndOfNoCluster(t *testing.T) {
	const entries = 50_000
	s, d := filled(t, entries)
	// This mark is all that a restore changes. With it, the two backups below must be equal byte for byte.
	marked, err := proto.Marshal(markedBuild(s))
	must(t, err)
	batch := d.NewBatch()
	batch.Set(disk.Key(disk.PrefixUnfinished, "unfinished"), marked)
	must(t, d.Commit(batch, false))
	next := entries
	file, err := write(s, func() {
		apply(t, s, ledgertest.Result(next, "x"))
		next++
	})
	must(t, err)
	summary, err := backup.Verify(bytes.NewReader(file))
	if must(t, err); summary != (backup.Summary{Builds: 1, Entries: entries, Conflicts: 1, Quarantines: 1, Cluster: "old"}) {
		t.Errorf("the backup holds %+v", summary)
	}

	files := vfs.NewMem()
	must(t, backup.Restore(files, "dir", bytes.NewReader(file)))
	if err := backup.Restore(files, "dir", bytes.NewReader(file)); !errors.Is(err, fs.ErrExist) {
		t.Errorf("restoring over a ledger gave %v", err)
	}
	restored, _ := open(t, files)
	again, err := write(restored, func() {})
	if must(t, err); !bytes.Equal(again, file) {
		t.Error("the restored ledger gives another backup")
	}
	if restored.Incarnation("cache-1") != 0 || len(restored.Builders()) > 0 {
		t.Error("the restored ledger knows the old cluster's nodes")
	}
	if outcome := apply(t, restored, ledgertest.Result(entries, "x"))[0]; outcome.Index <= entries || outcome.Verdict != state.Recorded {
		t.Errorf("the next fact gave %+v", outcome)
	}
}

func markedBuild(s *state.State) *wire.Build {
	build := proto.CloneOf(s.Unfinished()[0])
	build.Restored = true
	return build
}

func TestARestoreMarksTheUnfinishedBuilds(t *testing.T) {
	s, _ := filled(t, 2)
	file, err := write(s, func() {})
	must(t, err)
	files := vfs.NewMem()
	must(t, backup.Restore(files, "dir", bytes.NewReader(file)))
	if restored, _ := open(t, files); !proto.Equal(restored.Unfinished()[0], markedBuild(s)) {
		t.Errorf("the restored ledger has %v", restored.Unfinished())
	}
}

func TestBackupFailsIfTheStoreCloses(t *testing.T) {
	s, d := filled(t, 10_000)
	if _, err := write(s, func() { _ = d.Close() }); !errors.Is(err, disk.ErrClosed) {
		t.Errorf("got %v", err)
	}
}

func small(t testing.TB) []byte {
	t.Helper()
	s, _ := filled(t, 2)
	file, err := write(s, func() {})
	must(t, err)
	return file
}

func TestEveryCutAndFlipIsRefusedAndLeavesNothing(t *testing.T) {
	file, files := small(t), vfs.NewMem()
	spoilt := [][]byte{append(slices.Clone(file), 0)}
	for at := range file {
		flipped := slices.Clone(file)
		flipped[at] ^= 1 << (at % 8)
		spoilt = append(spoilt, file[:at], flipped)
	}
	for i, data := range spoilt {
		_, err := backup.Verify(bytes.NewReader(data))
		if i%50 == 0 {
			err = backup.Restore(files, "dir", bytes.NewReader(data))
		}
		if left, _ := files.List("dir"); !errors.Is(err, backup.ErrBad) || len(left) > 0 {
			t.Fatalf("case %d gave %v, and left %q", i, err, left)
		}
	}
}

func TestUnknownVersionsAreNamed(t *testing.T) {
	for start, want := range map[string]string{"quarry backup 2\n": "version 1", "quarry backup 1\n\x63": "version 99"} {
		if _, err := backup.Verify(strings.NewReader(start)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v", start, err)
		}
	}
}

func FuzzVerify(f *testing.F) {
	f.Add(small(f))
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := backup.Verify(bytes.NewReader(data)); err != nil && !errors.Is(err, backup.ErrBad) {
			t.Fatal(err)
		}
	})
}
