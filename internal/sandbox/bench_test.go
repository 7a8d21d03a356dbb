package sandbox

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
)

// BenchmarkPlainProcess is the baseline: the same program with no sandbox.
func BenchmarkPlainProcess(b *testing.B) {
	for b.Loop() {
		must(b, exec.CommandContext(b.Context(), "/bin/true").Run())
	}
}

// BenchmarkPlainThroughput is that for BenchmarkThroughput.
func BenchmarkPlainThroughput(b *testing.B) {
	var shells sync.WaitGroup
	for range runtime.NumCPU() { // each starts its own, since threads of one process would wait for each other
		script := fmt.Sprintf("for i in $(seq %d); do /bin/true; done", b.N/runtime.NumCPU())
		shells.Go(func() { must(b, exec.CommandContext(b.Context(), "sh", "-c", script).Run()) })
	}
	shells.Wait()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "steps/s")
}

// BenchmarkScratch runs steps that make a file in /tmp and remove it, as compilers do.
func BenchmarkScratch(b *testing.B) {
	f := start(b, Config{})
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			f.inTurn(f.shell(": >/tmp/x; exec rm /tmp/x"))
		}
	})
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
	var lower Dir
	if layered {
		lower = f.layer(map[string]string{"in": "x"})
	}
	return func() time.Duration {
		space, err := f.NewSpace(false)
		must(f.t, err)
		defer space.Release()
		began := time.Now()
		exit, err := f.Run(f.t.Context(), Spec{Space: space, Lower: lower, Argv: []string{"true"}, Env: testEnv})
		took := time.Since(began)
		if err != nil || !exit.Success() {
			f.t.Error(exit, err)
		}
		return took
	}
}

// BenchmarkObserving gives what places and the tracer add to a step. Each iteration takes turns among the ways, so that they share the machine's noise.
func BenchmarkObserving(b *testing.B) {
	const cHeaders = "#include <stdio.h>\n#include <stdlib.h>\n#include <string.h>\n#include <unistd.h>\n#include <pthread.h>\n"
	files := map[string]string{
		"0/a.c":  cHeaders + `int main(void) { return puts("a"); }`,
		"0/a.cc": "#include <iostream>\n#include <map>\nint main() { std::map<int, int> m{{1, 2}}; std::cout << m[1]; }",
	}
	for name, script := range map[string]string{"true": "true", "c": "cc -O2 -c a.c -o /tmp/o", "c++": "c++ -O2 -c a.cc -o /tmp/o"} {
		b.Run(name, func(b *testing.B) {
			f := start(b, Config{})
			layer := f.layer(files)
			ways := []string{"plain", "placed", "observed"}
			spent := make([]atomic.Int64, len(ways))
			b.RunParallel(func(pb *testing.PB) {
				for pb.Next() {
					for way := range ways {
						spec := f.shell(script, layer)
						if spec.Dir = "/build/0"; way > 0 {
							spec.Places, spec.Dir = []Place{{Name: "0", Path: "/home/ada/p"}}, "/home/ada/p"
						}
						if way > 1 {
							spec.Observe = new(tracer.Report)
						}
						began := time.Now()
						if exit, err := f.Run(b.Context(), spec); err != nil || !exit.Success() {
							b.Error(exit, err)
						}
						spent[way].Add(int64(time.Since(began)))
						spec.Space.Release()
					}
				}
			})
			for way, name := range ways {
				b.ReportMetric(float64(spent[way].Load())/1e6/float64(b.N), name+"-ms")
			}
		})
	}
}

// BenchmarkLongSteps shows what the looks cost, with 32 steps of a compile's length at once. Read its CPU time.
func BenchmarkLongSteps(b *testing.B) {
	f := start(b, Config{})
	var slots sync.WaitGroup
	for slot := range 32 {
		slots.Go(func() {
			time.Sleep(time.Duration(slot) * 40 * time.Millisecond)
			for i := slot; i < b.N; i += 32 {
				spec := f.spec("sleep", "1.3")
				spec.Timeout = time.Hour
				f.inTurn(spec)
			}
		})
	}
	slots.Wait()
}

// BenchmarkBystander gives the time of another program's system call, while eight sandboxes each observe a step.
func BenchmarkBystander(b *testing.B) {
	for range 8 {
		f := start(b, Config{})
		spec := f.shell("echo; sleep 1000")
		spec.Observe = new(tracer.Report)
		step := f.background(spec)
		defer func() {
			if step.cancel(); <-step.ended == nil {
				b.Error("a step ended early")
			}
		}()
	}
	for b.Loop() {
		os.Getppid()
	}
}
