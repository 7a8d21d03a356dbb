package dispatcher_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A playthrough plays random events. Its wants come either in groups or one by one.
type playthrough struct {
	*farm
	random    *rand.Rand
	inGroups  bool
	groups    []*step.Group
	open      map[string]map[step.ID]bool // by build
	restating map[string]bool
	said      strings.Builder
}

func newPlaythrough(t *testing.T, seed uint64, inGroups bool) *playthrough {
	r := &playthrough{farm: newFarm(t), random: rand.New(rand.NewPCG(seed, 0)), inGroups: inGroups}
	r.open, r.restating = map[string]map[step.ID]bool{}, map[string]bool{}
	r.addBuilder("only", 5) // with several, the order in which a build lets go of its steps would choose among them
	all := series("s", 30)
	for i, place := range r.random.Perm(len(all)) {
		all[i].Remaining = time.Duration(1+place) * time.Second // no two alike, so that the order of claims is the same
	}
	for range 6 {
		group := &step.Group{}
		for _, i := range r.random.Perm(len(all))[:8] {
			want := all[i]
			if command, _ := want.Command.Decode(); r.random.IntN(6) == 0 { // as another recipe might have it
				command.Retries, command.Memory = r.random.IntN(3), int64(r.random.IntN(2))<<20
				want.Task = &step.Task{ID: want.ID, Name: want.Name, Command: command.Encode(), Image: image}
			}
			group.Wants = append(group.Wants, want)
		}
		r.groups = append(r.groups, group)
	}
	return r
}

func (r *playthrough) want(id string) {
	g := step.GroupWant{Group: r.groups[r.random.IntN(len(r.groups))]}
	for place, want := range g.Group.Wants {
		if (!r.open[id][want.ID] || r.restating[id]) && r.random.IntN(8) > 0 {
			g.Mask, r.open[id][want.ID] = g.Mask|1<<place, true
		}
	}
	if r.inGroups {
		r.WantGroups(id, []step.GroupWant{g})
	} else {
		r.Want(id, slices.Collect(step.AllWants(nil, []step.GroupWant{g})))
	}
}

func (r *playthrough) act(turn int) {
	builds, b := slices.Sorted(maps.Keys(r.open)), r.builders[0]
	switch roll := r.random.IntN(40); {
	case roll < 5 || len(builds) == 0:
		id := fmt.Sprint(turn)
		r.open[id] = map[step.ID]bool{}
		r.AddBuild(id, fmt.Sprint("user", r.random.IntN(3)), wire.Batch+wire.Priority(r.random.IntN(3)), false)
	case roll < 6:
		id := builds[r.random.IntN(len(builds))]
		r.restating[id] = true
	case roll < 24:
		r.want(builds[r.random.IntN(len(builds))])
	case roll < 27:
		id := builds[r.random.IntN(len(builds))]
		r.DropBuild(id)
		delete(r.open, id)
	case roll < 28:
		r.kill(b)
		b.aborted = nil
		r.connect(b)
	case roll < 30:
		r.pass(time.Second)
	case len(b.running) == 0:
	case roll < 35:
		r.send(b, failure(r.take(b)))
	default:
		r.succeed(b)
	}
	r.flush()
	slices.SortFunc(b.aborted, func(a, b *wire.LeaseName) int { return cmp.Compare(a.GetSerial(), b.GetSerial()) })
	r.obey(b)
}

// tell notes all that can be seen from outside.
func (r *playthrough) tell() {
	for _, id := range slices.Sorted(maps.Keys(r.open)) {
		var answers []string
		for _, answer := range r.answers[id] {
			answers = append(answers, fmt.Sprint(answer.ID, answer.Entry != nil, answer.Failure != nil))
			delete(r.open[id], answer.ID)
		}
		slices.Sort(answers)
		fmt.Fprintln(&r.said, id, answers, r.Running(id), len(r.OnBuilders(id)))
	}
	clear(r.answers)
	for _, queue := range r.Queues().GetQueues() {
		fmt.Fprintln(&r.said, string(queue.GetUser()), queue.GetRunning(), queue.GetWaiting(), queue.GetSlots())
	}
	for _, lease := range r.builders[0].running {
		origin := lease.GetOrigin()
		fmt.Fprintln(&r.said, string(lease.GetStepName()), lease.GetMemory(), origin.GetBuilds(), origin.GetBuild())
	}
	fmt.Fprintln(&r.said, r.started)
	r.started = nil
}

func TestWantsInGroupsHaveTheEffectOfSingleOnes(t *testing.T) {
	for seed := range uint64(150) {
		single, grouped := newPlaythrough(t, seed, false), newPlaythrough(t, seed, true)
		for turn := range 150 {
			for _, r := range []*playthrough{single, grouped} {
				r.said.Reset()
				r.act(turn)
				r.tell()
			}
			if single.said.String() != grouped.said.String() {
				t.Fatalf("seed %d, turn %d: single wants give\n%s\nand groups give\n%s", seed, turn, &single.said, &grouped.said)
			}
		}
	}
}
