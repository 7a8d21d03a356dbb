package store

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/ledger/ledgertest"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/wire"
)

func usage(b *testing.B) (cpuMicroseconds, bytesWritten float64) {
	var u syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &u); err != nil {
		b.Fatal(err)
	}
	return float64(u.Utime.Nano()+u.Stime.Nano()) / 1e3, float64(u.Oublock) * 512
}

// BenchmarkFollowing does what every scheduler does for a result: it logs it, applies it, and later compacts it.
// One iteration is 250 results, as at 50,000 a second. Compactions show only after a million:
// run it with -benchtime 8000x.
func BenchmarkFollowing(b *testing.B) {
	const results, logBytes = 250, 32 << 20
	s, err := Lock(Config{FS: vfs.Default, Dir: b.TempDir(), Machine: new(ledgertest.Machine), CacheBytes: 1536 << 20})
	if err == nil {
		defer func() { _ = s.Disk.Close() }()
		_, err = s.Load()
	}
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	must(err)
	follow := func(facts []*wire.Fact) {
		data, err := proto.Marshal(&wire.FactBatch{Facts: facts})
		must(err)
		entries := []*raftpb.Entry{{Term: new(uint64(1)), Index: new(s.Log.Last().Index + 1), Data: data}}
		s.State.Prepare(data)
		must(s.Log.Save(1, 0, entries))
		outcomes, err := s.Apply(entries)
		if must(err); outcomes[0].Verdict != state.Recorded {
			b.Fatalf("the verdict is %v", outcomes[0].Verdict)
		}
		must(s.Log.Trim(logBytes, s.State.Applied()))
	}
	var receipts []*wire.Receipt
	for i := range 2 {
		receipts = append(receipts, &wire.Receipt{Node: fmt.Sprint("cache-", i), Incarnation: 1})
		follow([]*wire.Fact{{Kind: &wire.Fact_CacheStarted{CacheStarted: receipts[i]}}})
	}
	cpu, written := usage(b)
	facts, count := make([]*wire.Fact, results), 0
	for b.Loop() {
		for i := range facts {
			facts[i], count = ledgertest.Result(count, "", receipts...), count+1
		}
		follow(facts)
	}
	cpuAfter, writtenAfter := usage(b)
	b.ReportMetric((cpuAfter-cpu)/float64(count), "cpu-µs/result")
	b.ReportMetric((writtenAfter-written)/float64(count), "written-B/result")
}
