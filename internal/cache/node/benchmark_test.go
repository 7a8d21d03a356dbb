package node_test

import (
	"io"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/internal/cache"
	"github.com/quarrylabs/quarry/internal/content"
)

func realFarm(b *testing.B) *farm { return newFarmOn(b, 3, func() vfs.FS { return vfs.Default }) }

func BenchmarkUploadOneSmallBlob(b *testing.B) {
	for _, fault := range []string{"healthy", "paused"} {
		b.Run(fault, func(b *testing.B) {
			f := realFarm(b)
			client := f.client(patient)
			f.nodes[0].paused.Store(fault == "paused")
			for seed := 0; b.Loop(); seed++ {
				newTree(noise(seed, 1000)).upload(b, client)
			}
		})
	}
}

func BenchmarkUploadFiveEditsIn40000Files(b *testing.B) {
	f, sources := realFarm(b), files(1, 40_000, 2000)
	client := f.client(patient)
	f.settle(client, newTree(sources...))
	for seed := 2; b.Loop(); seed++ {
		b.StopTimer()
		for i, data := range files(seed, 5, 2000) {
			sources[i*7919] = data
		}
		edited := newTree(sources...)
		b.StartTimer()
		edited.upload(b, client)
	}
}

func BenchmarkColdUploadOf40000Files(b *testing.B) {
	for name, clients := range map[string]int{"1-client": 1, "200-clients": 200} {
		b.Run(name, func(b *testing.B) {
			f := realFarm(b)
			for seed := 1; b.Loop(); seed++ {
				b.StopTimer()
				tr := newTree(files(seed, 40_000, 2000)...)
				bundles := make([]content.Bundle, clients) // the lock of a shared one would make clients take turns
				for i := range bundles {
					for _, ref := range tr.refs {
						bundles[i].Add(tr.bundle.Get(ref.Digest))
					}
				}
				b.StartTimer()
				var uploads sync.WaitGroup
				for i := range bundles {
					client := f.client(patient)
					uploads.Go(func() {
						if _, err := client.Upload(b.Context(), &bundles[i], []content.Ref{tr.root}); err != nil {
							b.Error(err)
						}
					})
				}
				uploads.Wait()
			}
			b.ReportMetric(float64(f.received())/float64(b.N)/1e6, "MB-received/op")
		})
	}
}

// Each of 64 builders has several steps that end at once. Past 8,192 tiny writes, a node turns some away.
func BenchmarkConcurrentOutputs(b *testing.B) {
	for name, load := range map[string]struct {
		writers int
		median  float64
	}{"256x125KB": {256, 75_000}, "256x1KB": {256, 600}, "16384x1KB": {16384, 600}} {
		b.Run(name, func(b *testing.B) {
			f, source := realFarm(b), noise(0, 8<<20)
			var clients []*cache.Client
			for range 64 {
				clients = append(clients, f.client(patient))
			}
			var next atomic.Int64
			var writers sync.WaitGroup
			b.ResetTimer()
			for i := range load.writers {
				writers.Go(func() {
					for n := next.Add(1); n <= int64(b.N); n = next.Add(1) {
						size := min(16+int(load.median*math.Exp(rand.NormFloat64())), len(source)/2)
						tr := newTree(source[n%int64(len(source)/2):][:size])
						if _, err := clients[i%len(clients)].Upload(b.Context(), tr.bundle, tr.refs); err != nil {
							b.Error(err)
						}
					}
				})
			}
			writers.Wait()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "blobs/s")
		})
	}
}

func BenchmarkOneBlobFor1000Builders(b *testing.B) {
	const builders, size = 1000, 5 << 20
	f, tr := realFarm(b), newTree(noise(1, size))
	tr.upload(b, f.client(patient))
	var clients []*cache.Client
	for range builders {
		clients = append(clients, f.client(patient))
	}
	b.SetBytes(builders * size)
	for b.Loop() {
		var copies errgroup.Group
		for _, client := range clients {
			copies.Go(func() error { return client.Copy(b.Context(), tr.root, io.Discard) })
		}
		check(b, copies.Wait())
	}
	var usage syscall.Rusage
	check(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	b.ReportMetric(float64(usage.Maxrss>>10), "peak-MiB")
}

func BenchmarkFetch40000Files(b *testing.B) {
	client, tr := realFarm(b).client(patient), newTree(files(1, 40_000, 2000)...)
	tr.upload(b, client)
	for b.Loop() {
		check(b, client.Fetch(b.Context(), tr.refs, func(content.Ref, []byte) error { return nil }))
	}
}

func BenchmarkLargeBlob(b *testing.B) {
	const size = 256 << 20
	client, seed := realFarm(b).client(patient), 0
	var tr tree
	b.Run("upload", func(b *testing.B) {
		b.SetBytes(size)
		for ; b.Loop(); seed++ {
			b.StopTimer()
			tr = newTree(noise(seed, size))
			b.StartTimer()
			tr.upload(b, client)
		}
	})
	b.Run("copy", func(b *testing.B) {
		tr = newTree(noise(0, size))
		tr.upload(b, client)
		b.SetBytes(size)
		for b.Loop() {
			check(b, client.Copy(b.Context(), tr.root, io.Discard))
		}
	})
}
