package sandbox

import (
	"errors"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

// BenchmarkPlainProcess is the floor: the same program with no sandbox.
func BenchmarkPlainProcess(b *testing.B) {
	for b.Loop() {
		must(b, exec.CommandContext(b.Context(), "/bin/true").Run())
	}
}

func withAndWithoutLayers(b *testing.B, measure func(b *testing.B, layered bool)) {
	b.Run("layered", func(b *testing.B) { measure(b, true) })
	b.Run("bare", func(b *testing.B) { measure(b, false) })
}

// BenchmarkLatency gives the median time of Run for one step at a time.
func BenchmarkLatency(b *testing.B) {
	withAndWithoutLayers(b, func(b *testing.B, layered bool) {
		step := trivialStep(start(b, Config{}), layered)
		var times []time.Duration
		for b.Loop() {
			times = append(times, step())
		}
		slices.Sort(times)
		b.ReportMetric(float64(times[len(times)/2].Microseconds()), "µs/run")
	})
}

// BenchmarkThroughput runs one step for each processor, on four sandboxes.
func BenchmarkThroughput(b *testing.B) {
	withAndWithoutLayers(b, func(b *testing.B, layered bool) {
		var fixtures [4]fixture
		for i := range fixtures {
			fixtures[i] = start(b, Config{})
		}
		var slots atomic.Int64
		b.ResetTimer()
		b.RunParallel(func(pb *testing.PB) {
			step := trivialStep(fixtures[int(slots.Add(1))%len(fixtures)], layered)
			for pb.Next() {
				step()
			}
		})
		b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "steps/s")
	})
}

// trivialStep returns a function that runs true, cleans up, and says how long Run took.
func trivialStep(f fixture, layered bool) func() time.Duration {
	spec := f.spec("true")
	if layered {
		spec.Layers = []string{f.layer(map[string]string{"in": "x"})}
	}
	return func() time.Duration {
		began := time.Now()
		exit, err := f.Run(f.t.Context(), spec)
		took := time.Since(began)
		if layered {
			err = errors.Join(err, RemoveAll(spec.Work+"/work"), os.Remove(spec.Upper), os.Mkdir(spec.Upper, 0o755))
		}
		if err != nil || !exit.Success() {
			f.t.Error(exit, err)
		}
		return took
	}
}
