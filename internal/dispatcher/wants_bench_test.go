package dispatcher_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// BenchmarkInheritedRebuild has builds join a rebuild that another has begun, and then runs it to its end.
// It reports the time for each want, in joining and from then on. The second includes the steps' own cost.
func BenchmarkInheritedRebuild(b *testing.B) {
	for _, builds := range []int{1, 31} {
		b.Run(fmt.Sprint(builds, " alone"), func(b *testing.B) { benchmarkHeirs(b, builds, false) })
		b.Run(fmt.Sprint(builds, " in groups"), func(b *testing.B) { benchmarkHeirs(b, builds, true) })
	}
	for _, builds := range []int{300, 1000} {
		b.Run(fmt.Sprint(builds, " in groups"), func(b *testing.B) { benchmarkHeirs(b, builds, true) })
	}
}

func benchmarkHeirs(b *testing.B, builds int, inGroups bool) {
	const steps, page, library = 30_000, 256, 30
	all := make([]step.Want, steps)
	for i, place := range rand.Perm(steps) {
		all[place] = wide(fmt.Sprint("objects/", i, ".o"), 1)
		all[place].Remaining = time.Duration(steps-place) * time.Microsecond
	}
	var groups []step.GroupWant
	shuffled := slices.Clone(all)
	rand.Shuffle(steps, func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	for wants := range slices.Chunk(shuffled, library) {
		groups = append(groups, step.GroupWant{Group: &step.Group{Wants: wants}, Mask: 1<<library - 1})
	}
	var joining, running time.Duration
	for b.Loop() {
		f := &farm{trace: map[step.ID]*step.Entry{}}
		f.elect()
		for i := range 8 {
			f.addBuilder(fmt.Sprint("b", i), 1024)
		}
		began := time.Now()
		for i := range builds {
			id := fmt.Sprint(i)
			f.submit(id, id)
			if inGroups && i > 0 {
				f.WantGroups(id, groups)
				continue
			}
			for wants := range slices.Chunk(all, page) {
				f.Want(id, wants)
			}
		}
		joined := time.Now()
		for f.flush(); len(f.trace) < steps; f.pass(tick) {
			for _, builder := range f.builders {
				for len(builder.running) > 0 {
					lease := builder.running[0]
					builder.running = builder.running[1:]
					reports := []*wire.Report{success(lease, "x")}
					f.Receive(builder.connection, &wire.BuilderMessage{State: builder.state, Reports: reports})
				}
			}
			f.commit()
			clear(f.answers)
		}
		for i := range builds {
			f.DropBuild(fmt.Sprint(i))
		}
		joining, running = joining+joined.Sub(began), running+time.Since(joined)
	}
	b.ReportMetric(float64(joining)/float64(b.N*steps*builds), "ns/join")
	b.ReportMetric(float64(running)/float64(b.N*steps*builds), "ns/rest")
}
