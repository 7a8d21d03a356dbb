package catalog

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/wire"
)

// BenchmarkAWeek looks for the oldest commit among a week's builds, at 1,400 an hour.
func BenchmarkAWeek(b *testing.B) {
	check := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	d, err := disk.Lock(vfs.Default, b.TempDir())
	check(err)
	check(d.Open())
	defer d.Close()
	ledger := state.New(d)
	check(ledger.Load())
	commit := func(i int) string { return content.Sum(fmt.Append(nil, i)).Hex()[:40] }
	for hour := range 7 * 24 {
		var facts []*wire.Fact
		for i := hour * 1400; i < (hour+1)*1400; i++ {
			id, ref := commit(i)[16:], wire.FromRef(content.RefOf([]byte(commit(i))))
			facts = append(facts, &wire.Fact{Kind: &wire.Fact_BuildAccepted{BuildAccepted: &wire.BuildAccepted{
				Id: id, Request: &wire.BuildRequest{User: fmt.Append(nil, "user", i%1500), Recipe: ref},
				Labels: []string{"commit=" + commit(i), "job=test"},
			}}}, &wire.Fact{Kind: &wire.Fact_BuildFinished{BuildFinished: &wire.BuildFinished{
				Id: id, Result: &wire.BuildResult{Outputs: []*wire.NamedNode{{Name: []byte("app"), Digest: ref.GetDigest()}}},
			}}})
		}
		_, err := ledger.Apply(uint64(hour+1), facts)
		check(err)
	}
	search := func(c *Catalog) {
		found := 0
		if check(c.Each(Filter{Commit: commit(0)[:10]}, func(*wire.Build) bool { found++; return true })); found != 1 {
			b.Fatalf("it found %d builds", found)
		}
	}
	b.Run("first", func(b *testing.B) {
		for b.Loop() {
			search(New(ledger))
		}
	})
	b.Run("later", func(b *testing.B) {
		c := New(ledger)
		for search(c); b.Loop(); {
			search(c)
		}
	})
}
