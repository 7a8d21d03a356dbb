package state

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/ledger/ledgertest"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func richEntry() *step.Entry {
	return &step.Entry{
		ID: ledgertest.Step(2), Builder: "builder-7", Log: content.RefOf([]byte("log")), Index: 300,
		Started: time.UnixMicro(1_800_000_000_000_000), Recorded: time.UnixMicro(1_799_999_999_000_000),
		Outputs: []content.Entry{
			{Name: "link", Node: content.Link("../x")},
			{Name: "tool\xff", Node: content.File(content.RefOf([]byte("tool")), true)},
		},
	}
}

func succeeded(entry *step.Entry) *wire.Fact {
	return &wire.Fact{Kind: &wire.Fact_StepSucceeded{StepSucceeded: &wire.StepSucceeded{Entry: wire.FromEntry(entry)}}}
}

// sample returns a store with the facts of the files in testdata.
func sample(t *testing.T) *State {
	s := open(t, vfs.NewMem(), "/ledger")
	apply(t, s, started(&wire.Receipt{Node: "cache-1", Incarnation: 5}), image("linux", "1"), seen("builder-1", true),
		accepted("a", "ada"), accepted("b", "bob"), finished("b", step.Cancelled),
		ledgertest.Result(1, "x"), ledgertest.Result(1, "y"), succeeded(richEntry()))
	return s
}

func dump(t *testing.T, s *State) string {
	var text strings.Builder
	must(t, s.disk.Scan(nil, nil, func(key, value []byte) error {
		_, err := fmt.Fprintf(&text, "%c %x %x\n", key[0], key[1:], value)
		return err
	}))
	return text.String()
}

func reopen(t *testing.T, s *State) *State {
	must(t, s.disk.Close())
	return open(t, s.disk.FS(), "/ledger")
}

func listTrace(t *testing.T, s *State) (entries []*step.Entry) {
	must(t, s.EachEntry(func(entry *step.Entry) error {
		entries = append(entries, entry)
		return nil
	}))
	return entries
}

// A change to this file's contents needs a new format version.
func TestStoredFormat(t *testing.T) {
	got := dump(t, sample(t))
	if want, err := os.ReadFile("testdata/version6.txt"); err != nil || got != string(want) {
		t.Errorf("%v; the store holds:\n%s", err, got)
	}
}

func TestAnEntryKeepsItsTicksAndFailedRuns(t *testing.T) {
	for begins, c := range map[string]struct {
		ticks      step.Ticks
		failedRuns int
	}{"0001": {}, "0000ac0201": {300, 0}, "0000ac02000201": {300, 2}, "000000000201": {0, 2}} {
		s, entry := open(t, vfs.NewMem(), "/ledger"), richEntry()
		entry.Index, entry.Ticks, entry.FailedRuns = 1, c.ticks, c.failedRuns
		apply(t, s, succeeded(entry))
		s = reopen(t, s)
		if got := listTrace(t, s); !reflect.DeepEqual(got, []*step.Entry{entry}) {
			t.Errorf("got %+v, want %+v", got, entry)
		}
		if stored := fmt.Sprintf("t %x %s", entry.ID[:], begins); !strings.Contains(dump(t, s), stored) {
			t.Errorf("want %s in:\n%s", stored, dump(t, s))
		}
	}
}

func TestEarlierVersionsAreReadAndAddedTo(t *testing.T) {
	for _, name := range []string{"version1.txt", "version2.txt", "version3.txt", "version4.txt", "version5.txt"} {
		t.Run(name, func(t *testing.T) { readAndAddTo(t, "testdata/"+name) })
	}
}

func readAndAddTo(t *testing.T, path string) {
	stored, err := os.ReadFile(path)
	must(t, err)
	old, current := open(t, vfs.NewMem(), "/ledger"), sample(t)
	must(t, old.disk.Commit(old.disk.NewBatch(), false)) // the first commit sets the version
	batch := old.disk.NewBatch()
	for line := range bytes.Lines(stored) {
		var prefix byte
		var name, value []byte
		_, err := fmt.Sscanf(string(line), "%c %x %x", &prefix, &name, &value)
		must(t, err)
		if !bytes.HasPrefix(name, []byte("batches")) {
			batch.Set(disk.Key(prefix, string(name)), value)
		}
	}
	must(t, old.disk.Commit(batch, true))
	old = reopen(t, old)
	for _, s := range []*State{old, current} {
		apply(t, s, ledgertest.Result(3, "x"), ledgertest.Result(1, "y"))
	}
	old = reopen(t, old)
	if got, want := listTrace(t, old), listTrace(t, current); len(got) != 3 || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if text := dump(t, old); strings.Count(text, "\nc ") != 1 || !strings.Contains(text, fmt.Sprintf("m %x 06\n", "version")) {
		t.Errorf("want one conflict, and version 6:\n%s", text)
	}
}

func TestPhrasesPastTheLimitsAreSpelledOut(t *testing.T) {
	s := open(t, vfs.NewMem(), "/ledger")
	facts := make([]*wire.Fact, maxPhrases+2)
	want := map[step.ID]*step.Entry{}
	for number := range facts {
		entry := richEntry()
		entry.ID, entry.Index, entry.Builder = ledgertest.Step(number), uint64(number+1), fmt.Sprint(number)
		if number == 0 {
			entry.Outputs[0].Name = strings.Repeat("a", maxPhraseBytes)
		}
		facts[number], want[entry.ID] = succeeded(entry), entry
	}
	apply(t, s, facts...)
	s = reopen(t, s)
	if c := s.codec.Load(); len(c.builders.numbers) != maxPhrases || len(c.layouts.numbers) != 1 {
		t.Errorf("%d builders and %d layouts have numbers", len(c.builders.numbers), len(c.layouts.numbers))
	}
	entries := listTrace(t, s)
	if len(entries) != len(want) {
		t.Errorf("%d entries were listed", len(entries))
	}
	for _, entry := range entries {
		if !reflect.DeepEqual(entry, want[entry.ID]) {
			t.Fatalf("got %+v, want %+v", entry, want[entry.ID])
		}
	}
}

func TestEntriesAreNotReadWithAnotherStoresPhrases(t *testing.T) {
	s := sample(t)
	must(t, s.disk.Checkpoint("/copy"))
	err := s.EachEntry(func(*step.Entry) error {
		must(t, s.disk.Examine("/copy", func(*disk.Disk) error { return nil }))
		must(t, s.disk.Replace())
		must(t, s.disk.Open())
		s.hot.clear(s.facts)
		if _, err := s.Lookup([]step.ID{ledgertest.Step(1)}); !errors.Is(err, disk.ErrClosed) {
			t.Errorf("a look-up between Open and Load gave %v", err)
		}
		return s.Load()
	})
	if !errors.Is(err, disk.ErrClosed) {
		t.Errorf("a listing across the replacement gave %v", err)
	}
}

func FuzzDecodeEntry(f *testing.F) {
	s, rich := open(f, vfs.NewMem(), "/ledger"), richEntry()
	c, batch := s.codec.Load(), s.disk.NewBatch()
	encoded := c.appendEntry(nil, rich, batch)
	if decoded, err := c.decodeEntry(rich.ID, encoded); err != nil || !reflect.DeepEqual(decoded, rich) {
		f.Fatalf("got %+v, %v", decoded, err)
	}
	f.Add(encoded)
	f.Add(appendBody(appendHead([]byte{1, 2, 3, 1, 'b', 1}, rich.Outputs[0]), rich.Outputs[0]))
	f.Fuzz(func(t *testing.T, data []byte) {
		entry, err := c.decodeEntry(rich.ID, data)
		if err != nil {
			return
		}
		if again, err := c.decodeEntry(rich.ID, c.appendEntry(nil, entry, batch)); err != nil || !reflect.DeepEqual(again, entry) {
			t.Errorf("%+v came back as %+v, %v", entry, again, err)
		}
	})
}
