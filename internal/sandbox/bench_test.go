package sandbox

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"
)

// BenchmarkLatency gives the median time of Run for one step at a time.
func BenchmarkLatency(b *testing.B) {
	f := start(b, Config{})
	slot := f.layer(map[string]string{"layer/in": "x"})
	var times []time.Duration
	for b.Loop() {
		times = append(times, trivialStep(f, slot))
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
		slot := f.layer(map[string]string{"layer/in": "x"})
		for pb.Next() {
			trivialStep(f, slot)
		}
	})
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "steps/s")
}

func trivialStep(f fixture, slot string) time.Duration {
	spec := Spec{Layers: []string{slot + "/layer"}, Upper: slot + "/upper", Work: slot + "/work", Argv: []string{"true"}, Env: testEnv}
	must(f.t, errors.Join(os.Mkdir(spec.Upper, 0o755), os.Mkdir(spec.Work, 0o755)))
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

// BenchmarkPlainProcess is the floor: the same program with no sandbox.
func BenchmarkPlainProcess(b *testing.B) {
	for b.Loop() {
		must(b, exec.CommandContext(b.Context(), "/bin/true").Run())
	}
}
