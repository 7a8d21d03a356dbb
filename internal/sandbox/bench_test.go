package sandbox

import (
	"context"
	"slices"
	"testing"
	"time"
)

// BenchmarkLatency gives the median time of Run for one step at a time.
func BenchmarkLatency(b *testing.B) {
	f := start(b, Config{})
	layer := f.layer(map[string]string{"in": "x"})
	var times []time.Duration
	for b.Loop() {
		times = append(times, trivialStep(f, layer))
	}
	slices.Sort(times)
	b.ReportMetric(float64(times[len(times)/2].Microseconds()), "µs/run")
}

// BenchmarkThroughput includes making and removing each step's directories.
func BenchmarkThroughput(b *testing.B) {
	const builders = 4
	slots := make(chan fixture, 1024)
	var fixtures []fixture
	for range builders {
		fixtures = append(fixtures, start(b, Config{}))
	}
	for i := range cap(slots) {
		slots <- fixtures[i%builders]
	}
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		f := <-slots
		layer := f.layer(map[string]string{"in": "x"})
		for pb.Next() {
			trivialStep(f, layer)
		}
	})
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "steps/s")
}

func trivialStep(f fixture, layer string) time.Duration {
	spec := f.spec("true")
	spec.Layers = []string{layer}
	began := time.Now()
	exit, err := f.Run(context.Background(), spec)
	took := time.Since(began)
	if err != nil || !exit.Success() {
		f.t.Error(exit, err)
	}
	must(f.t, RemoveAll(spec.Upper))
	must(f.t, RemoveAll(spec.Work))
	return took
}
