package execute

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// measure runs b.N steps, as many at once as -cpu says, after one that warms the cache.
func measure(b *testing.B, r *rig, inputs func(i int) []content.Mount) {
	command := step.Command{Run: []string{"cp", "main.c", "out"}, Outputs: []step.Output{{Name: "out", Path: "out"}}}
	tasks := make([]*step.Task, b.N+1)
	for i := range tasks {
		tasks[i] = r.taskOf(command, append(inputs(i), content.Mount{Path: "main.c", Node: r.node(fmt.Sprint("source ", i))}))
	}
	var next, staging, running, releasing atomic.Int64
	runNext := func() {
		attempt, err := r.Run(b.Context(), tasks[next.Add(1)-1], Hooks{Starting: r.starting})
		if err != nil {
			b.Error(err)
		}
		start := time.Now()
		attempt.Release()
		releasing.Add(int64(time.Since(start)))
		staging.Add(int64(attempt.Timing.Stage))
		running.Add(int64(attempt.Timing.Run))
	}
	runNext()
	cold := staging.Swap(0)
	running.Store(0)
	releasing.Store(0)
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			runNext()
		}
	})
	b.ReportMetric(float64(cold)/1e6, "cold-ms")
	for unit, total := range map[string]*atomic.Int64{"stage-µs": &staging, "run-µs": &running, "release-µs": &releasing} {
		b.ReportMetric(float64(total.Load())/1e3/float64(b.N), unit)
	}
}

func BenchmarkTrivialStep(b *testing.B) {
	measure(b, newRig(b, 10<<30), func(int) []content.Mount { return nil })
}

func BenchmarkTrivialStepWithATool(b *testing.B) {
	for _, kib := range []int{256, 1024, 3072, 8192} {
		b.Run(fmt.Sprint(kib, "KiB"), func(b *testing.B) {
			r := newRig(b, 10<<30)
			tool := r.mounts(files{"tool": "*" + strings.Repeat("x", kib<<10)})
			measure(b, r, func(int) []content.Mount { return slices.Clone(tool) })
		})
	}
}

func BenchmarkCompileWithHeaderGroups(b *testing.B) {
	r := newRig(b, 10<<30)
	var groups []content.Mount
	for i := range 5 {
		groups = append(groups, r.mount("include", numbered(fmt.Sprint("group", i, "-"), 40, 20)))
	}
	measure(b, r, func(int) []content.Mount { return slices.Clone(groups) })
}

func BenchmarkCompileWithSeparateHeaders(b *testing.B) {
	r := newRig(b, 10<<30)
	headers := r.mounts(numbered("include/d", 200, 20))
	measure(b, r, func(int) []content.Mount { return slices.Clone(headers) })
}

// Each step is of another area and module than the last, as on a builder that gets few of a rebuild. None reads its headers, which favours an overlay.
func BenchmarkCompilesOfUnlikeModules(b *testing.B) {
	r := newRig(b, 10<<30)
	shared, areas := r.mounts(numbered("core", 100, 100)), make([][]content.Mount, 16)
	for i := range areas {
		areas[i] = r.mounts(numbered(fmt.Sprint("area", i, "/include"), 80, 80))
	}
	measure(b, r, func(i int) []content.Mount {
		own := r.mounts(numbered(fmt.Sprint("area", i%16, "/module", i, "-"), 20, 4))
		return []content.Mount{{Path: ".", Node: r.stored(slices.Concat(shared, areas[i%16], own)...)}}
	})
}

func BenchmarkLinkWith40000Inputs(b *testing.B) {
	r := newRig(b, 10<<30)
	objects := r.mounts(numbered("obj/d", 40_000, 100))
	measure(b, r, func(int) []content.Mount { return slices.Clone(objects) })
}

// Each step lists 330 files of 1 MiB, of which all but one were prefetched.
func BenchmarkWideFanIn(b *testing.B) {
	r, parts := newRig(b, 10<<30), files{}
	for i := range 330 {
		parts[fmt.Sprintf("area%d/module%d/stamp", i%16, i)] = fmt.Sprint(i, strings.Repeat("x", 1<<20))
	}
	mounts := r.mounts(parts)
	if err := r.prefetch(mounts[1:]...); err != nil {
		b.Fatal(err)
	}
	measure(b, r, func(int) []content.Mount { return slices.Clone(mounts) })
}

// Each commit differs from the base in five of 40,000 files.
func BenchmarkConfigure(b *testing.B) {
	r := newRig(b, 10<<30)
	leaves, base := make([]files, 400), make([]content.Mount, 400)
	for i := range base {
		leaves[i] = numbered(fmt.Sprint("p", i, "-"), 100, 100)
		base[i] = r.mount(fmt.Sprint("d", i/20), leaves[i])
	}
	measure(b, r, func(commit int) []content.Mount {
		mounts := slices.Clone(base)
		for edit := range 5 {
			i := (commit*7 + edit*83) % len(base)
			leaf := maps.Clone(leaves[i])
			leaf[fmt.Sprintf("p%d-0/f%d", i, commit%100)] = fmt.Sprint("edit ", commit, edit)
			mounts[i] = r.mount(base[i].Path, leaf)
		}
		return []content.Mount{{Path: "src", Node: r.stored(mounts...)}}
	})
}

// A step with 300 new inputs is staged again and again while a tree is prefetched. Run it on one core.
func BenchmarkStagingBesideAPrefetch(b *testing.B) {
	r := newRig(b, 10<<30)
	var staging, prefetching time.Duration
	var steps int
	for round := range b.N {
		tree, done := r.mount("src", numbered(fmt.Sprint("tree", round, "-"), 40_000, 32)), make(chan error, 1)
		began := time.Now()
		go func() { done <- r.prefetch(tree) }()
		for ; len(done) == 0; steps++ {
			time.Sleep(200 * time.Millisecond)
			attempt, err := r.try(shell(": >out", "out"), r.mount("in", numbered(fmt.Sprint("step", steps, "-"), 300, 100)))
			if err != nil {
				b.Fatal(err)
			}
			staging += attempt.Timing.Stage
		}
		if prefetching += time.Since(began); <-done != nil {
			b.Fatal("the prefetch failed")
		}
	}
	b.ReportMetric(staging.Seconds()*1e3/float64(steps), "stage-ms")
	b.ReportMetric(prefetching.Seconds()/float64(b.N), "prefetch-s")
}
