package node_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quarrylabs/quarry/internal/cache"
	"github.com/quarrylabs/quarry/internal/content"
)

// cloudDisk takes 3 ms for a sync, as a disk of 3,000 operations a second does that needs 9 for each. The syncs that
// wait meanwhile share the next, as in a file system's journal.
func cloudDisk() vfs.FS {
	const syncTime = 3 * time.Millisecond
	var mu sync.Mutex
	var begins time.Time // the last sync
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch op.Kind {
		case errorfs.OpFileSyncTo:
			time.Sleep(syncTime / 3)
		case errorfs.OpFileSync, errorfs.OpFileSyncData:
			mu.Lock()
			if now := time.Now(); now.After(begins.Add(syncTime)) {
				begins = now
			} else if now.After(begins) {
				begins = begins.Add(syncTime)
			}
			ends := begins.Add(syncTime)
			mu.Unlock()
			time.Sleep(time.Until(ends))
		default:
		}
		return nil
	}))
}

// output returns a new blob that packs to about a quarter, as an object file does.
func output(size int) *content.Blob {
	data := make([]byte, 0, size+32)
	for len(data) < size {
		data = append(binary.LittleEndian.AppendUint64(data, rand.Uint64()), "the same twenty-four.txt"...)
	}
	return content.BytesBlob(data[:size])
}

func put(ctx context.Context, client *cache.Client, blob *content.Blob, bulk bool) error {
	bundle := &content.Bundle{Fresh: true, Bulk: bulk}
	bundle.Add(blob)
	_, err := client.Upload(ctx, bundle, []content.Ref{blob.Ref})
	return err
}

// BenchmarkAWriteAndItsReadBesideBulk has six nodes take 400 writes of the bulk a second each. One may stall for 50
// ms in every 150, as if its host took its processor. Each output is read by another client.
func BenchmarkAWriteAndItsReadBesideBulk(b *testing.B) {
	f := newFarmOn(b, 6, cloudDisk)
	ctx, stop := context.WithCancel(b.Context())
	var background sync.WaitGroup
	defer background.Wait()
	defer stop()
	bulk, stalls := f.client(patient), new(atomic.Bool)
	background.Go(func() {
		for due := time.Now(); ctx.Err() == nil; time.Sleep(time.Until(due)) {
			due = due.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / 1200))
			background.Go(func() { _ = put(ctx, bulk, output(2500), true) })
		}
	})
	background.Go(func() {
		for tick := 0; ctx.Err() == nil; tick++ {
			f.nodes[0].paused.Store(stalls.Load() && tick%3 == 0)
			time.Sleep(50 * time.Millisecond)
		}
	})
	var clients []*cache.Client // so many that none learns much of a node
	for range 40 {
		clients = append(clients, f.client(patient))
	}
	for _, stalling := range []bool{false, true} {
		for _, size := range []int{25_000, 3_300_000} {
			for _, ctx := range []context.Context{ctx, content.Urgently(ctx)} {
				b.Run(fmt.Sprintf("stall=%t/%d/urgent=%t", stalling, size, content.IsUrgent(ctx)), func(b *testing.B) {
					stalls.Store(stalling)
					var writes, reads []time.Duration
					for b.Loop() {
						blob, began := output(size), time.Now()
						check(b, put(ctx, clients[rand.IntN(len(clients))], blob, false))
						writes = append(writes, time.Since(began))
						time.Sleep(time.Duration(5+rand.IntN(10)) * time.Millisecond)
						began = time.Now()
						check(b, clients[rand.IntN(len(clients))].Copy(ctx, blob.Ref, io.Discard))
						reads = append(reads, time.Since(began))
					}
					reportTimes(b, "put", writes)
					reportTimes(b, "get", reads)
				})
			}
		}
	}
}

func reportTimes(b *testing.B, name string, times []time.Duration) {
	slices.Sort(times)
	b.ReportMetric(0, "ns/op")
	for _, percent := range []int{50, 97} {
		b.ReportMetric(times[len(times)*percent/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", name, percent))
	}
}
