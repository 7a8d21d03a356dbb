package shard

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/step"
)

func TestAWantSetIsAMapThatKeepsNoEmptyPage(t *testing.T) {
	var set wantSet
	model, random := map[uint64]want{}, rand.New(rand.NewPCG(1, 2))
	for i := range uint32(5000) {
		serial := 7 * random.Uint64N(10)
		if got := set.get(serial); got != model[serial] {
			t.Fatalf("got %v, want %v", got, model[serial])
		}
		if random.IntN(2) == 0 {
			model[serial] = want{held: &heldTask{step: &heldStep{serial: serial}}, by: i}
			set.put(model[serial])
		} else if got := set.take(serial); got != model[serial] {
			t.Fatalf("took %v, want %v", got, model[serial])
		} else {
			delete(model, serial)
		}
		pages := map[uint64]bool{}
		for serial := range model {
			pages[serial/wantsPerPage] = true
		}
		if set.count != len(model) || len(slices.Collect(set.all())) != len(model) || len(set.pages) != len(pages) {
			t.Fatalf("%d wants on %d pages, want %d on %d", set.count, len(set.pages), len(model), len(pages))
		}
	}
}

func TestBuildsMayWantOneStepThroughDifferentTasks(t *testing.T) {
	h := newHost(t)
	tasks := []*step.Task{{ID: step.ID{1}, Name: "a"}, {ID: step.ID{1}, Name: "b"}}
	var handles []Handle
	for i, id := range []string{"first", "second", "third"} {
		record, _ := h.begin(id, 0)
		handles = append(handles, record.GetAcceptedIndex())
		(&world{e: h.started[i]}).Want([]step.Want{{Task: tasks[i%2]}, {Task: tasks[1-i%2]}})
	}
	if got := h.wanted(); !slices.Equal(got, []string{"a", "b", "a"}) {
		t.Errorf("it wants %v", got)
	}
	h.Receive(h.stream, &Orders{Dropped: handles[:1]})
	for i := 1; i < len(handles); i++ {
		h.Receive(h.stream, &Orders{Deliveries: []Delivery{{handles[i], []*step.Answer{{ID: step.ID{1}}}}}})
		if got := len(h.started[i].news.Answers); got != 1 {
			t.Errorf("build %d has %d answers", i, got)
		}
	}
	if m := &h.memory; m.steps.Len()+len(m.tasks)+m.count != 0 || m.wants+h.session.sent != 0 {
		t.Errorf("it still holds %+v", m)
	}
}

func TestWantsThatAreAloneOnTheirPagesAreChargedForThose(t *testing.T) {
	h := newHost(t)
	var all, scattered []step.Want
	for i := range 10 * wantsPerPage {
		if all = append(all, step.Want{Task: &step.Task{ID: step.ID{1, byte(i)}}}); i%wantsPerPage == 0 {
			scattered = append(scattered, all[i])
		}
	}
	h.begin("all", 0)
	h.begin("scattered", 0)
	(&world{e: h.started[0]}).Want(all)
	before := h.memory.wants
	if (&world{e: h.started[1]}).Want(scattered); h.memory.wants-before < 10*256 {
		t.Errorf("ten pages are charged %d bytes", h.memory.wants-before)
	}
}
