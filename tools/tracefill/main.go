// Tracefill puts synthetic entries into a stopped scheduler's directory, to measure a
// large trace. It writes the store's tables directly, in three overlapping levels, as a trace
// that grew at random has them. The entries' outputs exist in no cache.
//
// Copy the directory to the other schedulers, or empty theirs and let them catch up.
package main

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/step"
)

func main() {
	var t trace
	dir := flag.String("dir", "", "the scheduler's directory")
	flag.IntVar(&t.entries, "entries", 1_000_000, "size of the synthetic trace")
	flag.Float64Var(&t.logShare, "log-share", 0.1, "share of the steps that printed something")
	lookups := flag.Int("look-up", 0, "add nothing, and time look-ups of this many ids in a trace that was filled with the same flags")
	flag.Int64Var(&t.cacheBytes, "cache-bytes", 0, "size of the block cache; 0 for the default")
	flag.Parse()
	if *dir == "" || t.entries < 1 || flag.NArg() > 0 {
		flag.Usage()
		os.Exit(2)
	}
	if err := run(os.Stdout, *dir, t, *lookups); err != nil {
		fmt.Fprintln(os.Stderr, "tracefill:", err)
		os.Exit(1)
	}
}

func run(out io.Writer, dir string, t trace, lookups int) (err error) {
	start := time.Now()
	d, err := disk.Lock(vfs.Default, dir)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.Close()) }()
	d.SetCacheBytes(cmp.Or(t.cacheBytes, disk.DefaultCacheBytes))
	if err := d.Open(); err != nil {
		return err
	}
	s := state.New(d)
	if err := s.Load(); err != nil {
		return err
	}
	_, _ = fmt.Fprintf(out, "opened in %.2f s\n", time.Since(start).Seconds())
	if lookups > 0 {
		return lookUp(out, s, t, lookups)
	}
	if err := fill(d, s, t); err != nil {
		return err
	}
	_, err = fmt.Fprintf(out, "added %d synthetic entries in %.0f s\n", t.entries, time.Since(start).Seconds())
	return err
}

// fill counts the whole trace as one log entry, which it then discards, as an old ledger would have.
func fill(d *disk.Disk, s *state.State, t trace) error {
	log, err := raftlog.Load(d, s.Applied())
	if err != nil {
		return err
	}
	if log.Last().Index > s.Applied() {
		return errors.New("the log has entries that are not applied: run the cluster, let it idle, and stop it")
	}
	term, vote := log.Vote()
	term, index := max(term, 1), s.Applied()+2
	if err := log.Save(term, vote, []*raftpb.Entry{{Term: &term, Index: new(index - 1)}, {Term: &term, Index: &index}}); err != nil {
		return err
	}
	for level := range levels {
		if err := s.Import(t.tables(level)); err != nil {
			return err
		}
	}
	if _, err := s.Apply(index, nil); err != nil {
		return err
	}
	log.Applied(index)
	return log.Trim(1, math.MaxUint64)
}

// lookUp asks three times for ids that it has not asked for before: the first round also loads the filters.
func lookUp(out io.Writer, s *state.State, t trace, count int) error {
	for _, present := range []bool{true, true, false} {
		ids := make([]step.ID, count)
		for i := range ids {
			if ids[i] = t.entry(rand.IntN(t.entries)).ID; !present {
				ids[i][len(ids[i])-1]++
			}
		}
		start := time.Now()
		entries, err := s.Lookup(ids)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(entries, func(entry *step.Entry) bool { return (entry != nil) != present }) {
			return errors.New("the trace was not filled with these flags")
		}
		_, _ = fmt.Fprintf(out, "%d ids, present=%t: %d ms\n", count, present, time.Since(start).Milliseconds())
	}
	return missSingly(out, s, count)
}

// missSingly shows what a small build's misses cost, which share no reads.
func missSingly(out io.Writer, s *state.State, count int) error {
	before, start := bytesRead(), time.Now()
	for range count {
		if _, err := s.Lookup([]step.ID{content.Sum(fmt.Append(nil, rand.Uint64()))}); err != nil {
			return err
		}
	}
	_, err := fmt.Fprintf(out, "a single miss: %d bytes read, %v\n",
		(bytesRead()-before)/count, time.Since(start)/time.Duration(count))
	return err
}

func bytesRead() (total int) {
	counts, _ := os.ReadFile("/proc/self/io") // without it, nothing is counted
	_, _ = fmt.Sscanf(string(counts), "rchar: %d", &total)
	return total
}
