package dispatcher_test

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A viewModel plays a generator with a habit through many commits, on builders that keep views as real ones do.
type viewModel struct {
	*farm
	random  *rand.Rand
	now     time.Duration
	commits map[content.Digest]int
	idle    map[*builder][]int // the commits of its idle views, in order
	ends    map[any]time.Duration

	behind     []int // each run's view, by commits; -1 for a new one
	prefetches int
}

func playViews(t *testing.T, builders, runs int, gap time.Duration) *viewModel {
	m := &viewModel{
		farm: newFarm(t), random: rand.New(rand.NewPCG(1, 2)),
		commits: map[content.Digest]int{}, idle: map[*builder][]int{}, ends: map[any]time.Duration{},
	}
	for i := range builders {
		m.addBuilder(strconv.Itoa(i), 32).state.Cores = 1
	}
	m.sample = habit
	m.warmUp(m.builders[0])
	m.idle[m.builders[0]] = []int{0}
	for next := time.Duration(0); len(m.commits) < runs; m.now += tick {
		for ; next <= m.now; next += time.Duration(m.random.ExpFloat64() * float64(gap)) {
			name := strconv.Itoa(len(m.commits))
			want := version("configure", name)
			m.commits[want.Inputs[0].Node.Digest] = len(m.commits)
			m.submit(name, "u", want)
		}
		for _, b := range m.builders {
			m.work(b)
		}
		m.commit()
		m.pass(tick)
	}
	return m
}

func (m *viewModel) commitOf(inputs []*wire.NamedNode) int {
	return m.commits[wire.ToMounts(inputs)[0].Node.Digest]
}

// takeView returns how far the freshest idle view of b is behind a commit, or -1.
func (m *viewModel) takeView(b *builder, commit int) int {
	views := m.idle[b]
	if len(views) == 0 {
		return -1
	}
	m.idle[b] = views[:len(views)-1]
	return commit - views[len(views)-1]
}

func (m *viewModel) leaveView(b *builder, commit int) {
	m.idle[b] = slices.Sorted(slices.Values(append(m.idle[b], commit)))
}

func (m *viewModel) work(b *builder) {
	if m.random.IntN(10) == 0 {
		b.state.Busy = m.random.Float32() * 0.8
	}
	b.prefetches = slices.DeleteFunc(b.prefetches, func(p *wire.Prefetch) bool {
		if m.ends[p] == 0 {
			m.ends[p], m.prefetches = m.now+2*tick, m.prefetches+1
		} else if m.ends[p] <= m.now {
			m.takeView(b, 0)
			m.leaveView(b, m.commitOf(p.GetSkimmed()))
			m.Receive(b.connection, &wire.BuilderMessage{State: b.state, Prefetched: []uint64{p.GetSerial()}})
		}
		return m.ends[p] <= m.now
	})
	for _, lease := range slices.Clone(b.running) {
		if commit := m.commitOf(lease.GetInputs()); m.ends[lease] == 0 {
			m.ends[lease] = m.now + 5*time.Second + time.Duration(m.random.Int64N(int64(7*time.Second)))
			m.behind = append(m.behind, m.takeView(b, commit))
		} else if m.ends[lease] <= m.now {
			b.running = slices.DeleteFunc(b.running, func(other *wire.Lease) bool { return other == lease })
			m.leaveView(b, commit)
			m.send(b, m.configured(lease, 0))
		}
	}
}

// Some 35 runs are under way at any time, so a builder that has just ended one is that many commits behind.
func TestAGeneratorInDemandFindsAViewOfARecentCommit(t *testing.T) {
	const runs, settling = 300, 60
	for name, builders := range map[string]int{"on a farm": 140, "on few builders": 8} {
		t.Run(name, func(t *testing.T) {
			m := playViews(t, builders, runs, 250*time.Millisecond)
			stale := slices.DeleteFunc(m.behind[settling:], func(behind int) bool { return behind >= 0 && behind <= 16 })
			if len(stale) > (runs-settling)/3 || m.prefetches > runs*3/2 {
				t.Errorf("after %d prefetches, %d runs had a new view or an old one: %v", m.prefetches, len(stale), stale)
			}
		})
	}
}

func TestNoBuilderStandsByForRunsThatSeldomOverlap(t *testing.T) {
	if m := playViews(t, 8, 10, time.Minute); m.prefetches > 0 {
		t.Errorf("there were %d prefetches", m.prefetches)
	}
}
