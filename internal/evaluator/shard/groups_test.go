package shard

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// An asker is one build, with all that it has asked for and all that the leader has heard of it.
type asker struct {
	record  *wire.Build
	world   *world
	alone   map[step.ID]bool
	members map[step.GroupAnswer]bool // without their answers
	stated  map[step.ID]bool
}

func (a *asker) awaited() map[step.ID]bool {
	all := maps.Clone(a.alone)
	for member := range a.members {
		all[member.Group.Wants[member.Place].ID] = true
	}
	return all
}

// A crowd asks for steps alone and in groups that overlap, and plays their leader.
type crowd struct {
	*host
	random *rand.Rand
	wants  []step.Want
	groups []*step.Group
	askers []*asker
}

func newCrowd(t *testing.T, seed uint64) *crowd {
	c := &crowd{host: newHost(t), random: rand.New(rand.NewPCG(seed, 0))}
	for i := range 12 {
		c.wants = append(c.wants, step.Want{Task: &step.Task{ID: content.Sum(fmt.Append(nil, i))}})
	}
	for range 4 {
		group := &step.Group{}
		for _, i := range c.random.Perm(len(c.wants))[:5] {
			group.Wants = append(group.Wants, c.wants[i])
		}
		c.groups = append(c.groups, group)
	}
	for i := range 3 {
		record, _ := c.begin(fmt.Sprint(i), 0)
		c.askers = append(c.askers, &asker{
			record, &world{e: c.started[i]}, map[step.ID]bool{}, map[step.GroupAnswer]bool{}, map[step.ID]bool{},
		})
	}
	return c
}

// hear demands that the leader then knows of each step that a build waits for, and has heard of none twice.
func (c *crowd) hear() {
	for report := c.Next(c.stream); report != nil; report = c.Next(c.stream) {
		for _, update := range report.Updates {
			a := c.askers[slices.IndexFunc(c.askers, func(a *asker) bool { return a.record.GetAcceptedIndex() == update.Build })]
			for want := range step.AllWants(update.Wants, update.Groups) {
				if a.stated[want.ID] {
					c.t.Fatal("a step is stated twice")
				}
				a.stated[want.ID] = true
			}
		}
	}
	for _, a := range c.askers {
		if !maps.Equal(a.stated, a.awaited()) {
			c.t.Fatalf("a build waits for %d steps, and has stated %d", len(a.awaited()), len(a.stated))
		}
	}
}

// answer demands that the evaluation gets one answer for each way in which it has asked.
func (c *crowd) answer(a *asker, id step.ID) {
	c.Receive(c.stream, &Orders{Deliveries: []Delivery{{a.record.GetAcceptedIndex(), []*step.Answer{{ID: id}}}}})
	news, _ := c.takeNews(a.world.e, evaluator.Progress{}, true)
	if len(news.Answers) != count(a.alone[id]) {
		c.t.Fatalf("got %d answers; asked: %t", len(news.Answers), a.alone[id])
	}
	for _, member := range news.Members {
		if member.Answer = nil; !a.members[member] {
			c.t.Fatal("a member is answered that was not asked for")
		}
		delete(a.members, member)
	}
	delete(a.alone, id)
	if delete(a.stated, id); a.awaited()[id] {
		c.t.Fatal("a member has no answer")
	}
}

func (c *crowd) act() {
	a, want := c.askers[c.random.IntN(len(c.askers))], c.wants[c.random.IntN(len(c.wants))]
	switch roll := c.random.IntN(20); {
	case roll < 3:
		a.alone[want.ID] = true
		a.world.Want([]step.Want{want})
	case roll < 7:
		g := step.GroupWant{Group: c.groups[c.random.IntN(len(c.groups))], Mask: step.Mask(1 + c.random.IntN(31))}
		for place := range g.Mask.Places {
			a.members[step.GroupAnswer{Group: g.Group, Place: place}] = true
		}
		a.world.WantGroups([]step.GroupWant{g})
	case roll < 16:
		if a.stated[want.ID] || !a.awaited()[want.ID] {
			c.answer(a, want.ID)
		}
	case roll < 19:
		c.hear()
	default:
		c.elect()
		for _, a := range c.askers {
			clear(a.stated)
			c.Receive(c.stream, &Orders{Assigned: []*wire.Build{a.record}})
		}
	}
}

func TestEachStepIsStatedOnceHoweverItIsAskedFor(t *testing.T) {
	for seed := range uint64(20) {
		c := newCrowd(t, seed)
		for range 400 {
			c.act()
		}
		c.hear()
		for _, a := range c.askers {
			c.Receive(c.stream, &Orders{Dropped: []Handle{a.record.GetAcceptedIndex()}})
		}
		m := &c.memory
		if m.wants != 0 || m.count != 0 || len(m.tasks)+len(m.groups)+m.steps.Len() > 0 || c.session.sent != 0 {
			t.Fatalf("seed %d: the shard still holds %d bytes, and counts %d on the leader", seed, m.wants, c.session.sent)
		}
	}
}

func TestAFailedMemberIsNotWantedAgainAfterAnEviction(t *testing.T) {
	h := newHost(t)
	record, wants := h.begin("a", 1)
	h.wanted()
	failed := &step.Answer{ID: wants[0].ID, Failure: step.Fail(step.StepFailed, "no")}
	h.Receive(h.stream, &Orders{Deliveries: []Delivery{{record.GetAcceptedIndex(), []*step.Answer{failed}}}})
	h.started[0].Finish(evaluator.Result{}, errNoRoom)
	(&world{e: h.started[1]}).WantGroups([]step.GroupWant{{Group: &step.Group{Wants: wants}, Mask: 1}})
	news, _ := h.takeNews(h.started[1], evaluator.Progress{}, false)
	if len(news.Members) != 1 || news.Members[0].Answer != failed || len(h.memory.groups) > 0 {
		t.Fatalf("it heard %v, and waits for %d groups", news.Members, len(h.memory.groups))
	}
}
