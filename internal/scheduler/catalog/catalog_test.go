package catalog

import (
	"errors"
	"maps"
	"slices"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/wire"
)

type fakeLedger struct {
	builds   map[string]*wire.Build
	scanning func() // called between reading the records and visiting them
}

func (l *fakeLedger) Build(id string) (*wire.Build, error) { return l.builds[id], nil }

func (l *fakeLedger) EachBuild(visit func(*wire.Build) error) error {
	builds := slices.Collect(maps.Values(l.builds))
	l.scanning()
	for _, build := range builds {
		_ = visit(build)
	}
	return nil
}

func record(index uint64, user string, result *wire.BuildResult) *wire.Build {
	return &wire.Build{Id: strconv.FormatUint(index, 10), AcceptedIndex: index, Request: &wire.BuildRequest{User: []byte(user)}, Result: result}
}

func list(t testing.TB, c *Catalog, filter Filter, limit int) (indexes []uint64) {
	err := c.Each(filter, func(build *wire.Build) bool {
		indexes = append(indexes, build.GetAcceptedIndex())
		return len(indexes) < limit
	})
	if err != nil {
		t.Fatal(err)
	}
	return indexes
}

func TestCatalogKeepsUpWithTheLedger(t *testing.T) {
	const builds = 2*rowsPerLock + 1
	ledger := &fakeLedger{builds: map[string]*wire.Build{}}
	c := New(ledger)
	put := func(build *wire.Build) {
		ledger.builds[build.GetId()] = build
		c.Note(build)
	}
	for index := range uint64(builds) {
		put(record(index+1, "ada", nil))
	}
	ledger.scanning = func() {
		put(record(1, "ada", &wire.BuildResult{}))
		put(record(builds+1, "bob", nil))
	}
	expect := func(filter Filter, want ...uint64) {
		t.Helper()
		if got := list(t, c, filter, 3); !slices.Equal(got, want) {
			t.Errorf("%+v: got %v, want %v", filter, got, want)
		}
	}
	expect(Filter{State: wire.StateSucceeded}, 1)
	expect(Filter{User: new("bob")}, builds+1)
	if got := list(t, c, Filter{}, 2*builds); len(got) != builds+1 {
		t.Errorf("listed %d builds", len(got))
	}
	delete(ledger.builds, "3")
	expect(Filter{Before: 5}, 4, 2, 1)
}

func TestABuildWithTheKeyOfAForgottenOneIsListedOnce(t *testing.T) {
	ledger := &fakeLedger{builds: map[string]*wire.Build{"1": record(1, "ada", nil), "2": record(2, "ada", nil)}, scanning: func() {}}
	c := New(ledger)
	list(t, c, Filter{}, 10)
	again := record(3, "ada", nil)
	again.Id, ledger.builds["1"] = "1", again
	c.Note(again)
	if got := list(t, c, Filter{}, 10); !slices.Equal(got, []uint64{3, 2}) {
		t.Errorf("it lists %v", got)
	}
}

func BenchmarkHundredThousandBuilds(b *testing.B) {
	d, err := disk.Lock(vfs.Default, b.TempDir())
	if err != nil {
		b.Fatal(err)
	}
	defer func() { _ = d.Close() }()
	ledger := state.New(d)
	var facts []*wire.Fact
	for i := range 100_000 {
		digest := content.Sum([]byte(strconv.Itoa(i)))
		id, request := digest.Hex()[:24], &wire.BuildRequest{User: []byte("user" + strconv.Itoa(i%500)), Recipe: &wire.Ref{Digest: digest[:]}}
		result := &wire.BuildResult{Outputs: []*wire.NamedNode{{Name: []byte("app"), Digest: digest[:]}}}
		facts = append(facts,
			&wire.Fact{Kind: &wire.Fact_BuildAccepted{BuildAccepted: &wire.BuildAccepted{Id: id, Request: request}}},
			&wire.Fact{Kind: &wire.Fact_BuildFinished{BuildFinished: &wire.BuildFinished{Id: id, Result: result}}})
	}
	if err := errors.Join(d.Open(), ledger.Load()); err != nil {
		b.Fatal(err)
	}
	for batch := range slices.Chunk(facts, 1000) {
		if _, err := ledger.Apply(ledger.Applied()+1, batch); err != nil {
			b.Fatal(err)
		}
	}
	b.Run("first", func(b *testing.B) {
		for b.Loop() {
			list(b, New(ledger), Filter{}, 20)
		}
	})
	c := New(ledger)
	list(b, c, Filter{}, 1)
	for name, filter := range map[string]Filter{"later": {}, "none match": {State: wire.StateFailed}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				list(b, c, filter, 20)
			}
		})
	}
}
