package owner_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/owner"
	"github.com/quarrylabs/quarry/internal/route"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

const handle = 7

// A middle is a ShardOwner with one build, whose leader, shard and cell do only what the test says.
type middle struct {
	*owner.ShardOwner
	reports []*shard.Report
	orders  []*shard.Orders
	cell    *cellEnd // the latest
	dialled []*cellEnd
}

type cellEnd struct {
	updates []message.BuildUpdate
	replies []message.Numbered[message.BuildReply] // that it owes
}

func (c *cellEnd) Send(requests *message.Requests) {
	c.updates = append(c.updates, requests.Builds...)
	for _, question := range requests.Questions {
		c.replies = append(c.replies, message.Numbered[message.BuildReply]{Serial: question.Serial})
	}
}

func (*cellEnd) HangUp() {}

func inEpoch(number uint64) *wire.CellMap {
	return message.Map{Cells: []message.Post{{Host: "host", Epoch: message.Epoch{Term: 1, Number: number}}}}.Wire()
}

func newMiddle() *middle {
	m := new(middle)
	m.ShardOwner = owner.NewShardOwner(owner.ShardConfig{
		ToLeader: func(report *shard.Report) { m.reports = append(m.reports, report) },
		ToShard:  func(orders *shard.Orders) { m.orders = append(m.orders, orders) },
		Dial: func(int, message.Post) owner.CellStream {
			m.cell = new(cellEnd)
			m.dialled = append(m.dialled, m.cell)
			return m.cell
		},
		Now: time.Now,
	})
	record := &wire.Build{Id: "build", AcceptedIndex: handle, Request: &wire.BuildRequest{KeepGoing: true}}
	m.HearLeader(&shard.Orders{Cells: inEpoch(0), Applied: handle, Assigned: []*wire.Build{record}})
	return m
}

// tell has the shard report, when it has had so many orders.
func (m *middle) tell(orders int, update shard.Update) {
	update.Build = handle
	m.HearShard(&shard.Report{Load: shard.Load{Orders: uint64(orders)}, Updates: []shard.Update{update}})
	m.Flush()
}

func (m *middle) answer(applied uint64, answers ...*step.Answer) {
	deliveries := []message.Delivery{{Build: "build", Answers: answers}}
	m.HearCell(m.cell, &message.Answers{Seen: message.Seen{Applied: applied}, Deliveries: deliveries})
	m.Flush()
}

func (m *middle) delivered() (answers int) {
	for _, orders := range m.orders {
		for _, delivery := range orders.Deliveries {
			answers += len(delivery.Answers)
		}
	}
	return answers
}

func TestANewEpochHearsOfARestOnlyAfterTheWants(t *testing.T) {
	m, rested := newMiddle(), shard.Update{Status: shard.Status{Rested: true}}
	heardOfRest := func() bool {
		return slices.ContainsFunc(m.cell.updates, func(u message.BuildUpdate) bool { return u.Rest == message.Rested })
	}
	if m.tell(1, rested); !heardOfRest() {
		t.Fatal("the first epoch has not heard of the rest")
	}
	m.HearLeader(&shard.Orders{Cells: inEpoch(1), Applied: handle})
	m.tell(2, rested)
	if m.orders[len(m.orders)-1].Restate != nil {
		t.Fatal("the shard is to restate before the new epoch has been heard")
	}
	m.answer(0)
	if m.tell(2, rested); heardOfRest() || m.orders[len(m.orders)-1].Restate == nil {
		t.Fatalf("the new epoch has %+v, and the shard %+v", m.cell.updates, m.orders[len(m.orders)-1])
	}
	if m.tell(len(m.orders), rested); !heardOfRest() {
		t.Error("the new epoch never hears of the rest")
	}
}

func TestOnlyAReplacedCellHearsItsWantsAgain(t *testing.T) {
	m, routes := newMiddle(), route.Even(2)
	var ends []*cellEnd
	post := func(number uint64) message.Post {
		return message.Post{Host: "host", Epoch: message.Epoch{Number: number}}
	}
	for _, second := range []uint64{2, 3} {
		m.dialled = nil
		m.HearLeader(&shard.Orders{Cells: message.Map{Routes: routes, Cells: []message.Post{post(1), post(second)}}.Wire()})
		for _, end := range m.dialled {
			m.HearCell(end, &message.Answers{})
		}
		if ends = append(ends, m.dialled...); second == 3 {
			ends[0].updates = nil
		}
		m.Flush()
	}
	if len(ends) != 3 || len(ends[0].updates) != 0 || len(ends[2].updates) != 1 {
		t.Fatalf("the cells have heard %+v", ends)
	}
	for i := range 20 {
		if chosen := m.orders[len(m.orders)-1].Restate(task(i)); chosen != (routes.Cell(task(i)) == 1) {
			t.Errorf("a step of cell %d is stated again: %v", routes.Cell(task(i)), chosen)
		}
	}
}

func TestCreditWaitsForASlowCellAndNotForASilentOne(t *testing.T) {
	m := newMiddle()
	posts := []message.Post{{Host: "a", Epoch: message.Epoch{Number: 1}}, {Host: "b", Epoch: message.Epoch{Number: 2}}}
	m.dialled = nil
	m.HearLeader(&shard.Orders{Cells: message.Map{Routes: route.Even(2), Cells: posts}.Wire()})
	quick, slow := m.dialled[0], m.dialled[1]
	want := func() {
		m.tell(2, shard.Update{Wants: slices.Repeat([]step.Want{{Task: task(0)}}, shard.WantsPerReport)})
	}
	reply := func(cell *cellEnd) { m.HearCell(cell, &message.Answers{Replies: cell.replies}) }
	expect := func(batches int, each func(), when string) {
		t.Helper()
		for range 10 {
			m.Tick()
			each()
			m.Flush()
		}
		taken := 0
		for _, orders := range m.orders {
			taken += orders.Taken
		}
		if taken != batches*shard.WantsPerReport {
			t.Errorf("credit for %d wants has returned %s", taken, when)
		}
	}
	want()
	expect(0, func() {}, "while all cells are silent")
	m.HearCell(slow, &message.Answers{})
	reply(quick)
	expect(0, func() { m.HearCell(slow, &message.Answers{}) }, "while a cell has yet to get to them")
	reply(slow)
	expect(1, func() {}, "after all cells have taken them")
	want()
	reply(quick)
	expect(2, func() {}, "beside a silent cell")
	reply(slow)
	expect(2, func() {}, "after that has come back")
}

func TestCellsHearAtOnceOfABuildThatTheShardHadBefore(t *testing.T) {
	m := newMiddle()
	m.HearShard(&shard.Report{Holding: []shard.Handle{1}})
	m.HearLeader(&shard.Orders{Assigned: []*wire.Build{{Id: "held", AcceptedIndex: 1}, {Id: "new", AcceptedIndex: 2}}})
	if m.Flush(); len(m.cell.updates) != 1 || m.cell.updates[0].Build != "held" {
		t.Errorf("the cell has heard %+v", m.cell.updates)
	}
}

func TestOnlyAnEmptyAnswerWaitsForTheLeadersOrders(t *testing.T) {
	m := newMiddle()
	if m.answer(20, &step.Answer{Entry: new(step.Entry)}); m.delivered() != 1 || m.orders[1].Applied != 20 {
		t.Fatalf("an entry came to the orders %+v", m.orders[len(m.orders)-1])
	}
	m.answer(30, &step.Answer{})
	m.HearLeader(&shard.Orders{Applied: 29})
	if m.Flush(); m.delivered() != 1 {
		t.Fatal("an empty answer has overtaken the leader")
	}
	m.HearLeader(&shard.Orders{Applied: 30, Assigned: []*wire.Build{{Id: "build", AcceptedIndex: handle}}})
	m.Flush()
	if last := m.orders[len(m.orders)-2:]; len(last[0].Assigned) != 1 || len(last[1].Deliveries) != 1 {
		t.Errorf("the last orders are %+v and %+v", last[0], last[1])
	}
}

func TestTheLeaderHearsOfWantsOnceInATickAndOfFailuresAtOnce(t *testing.T) {
	m := newMiddle()
	for i := range 100 {
		named := task(i)
		named.Name = "named"
		m.tell(1, shard.Update{Wants: []step.Want{{Task: named}}})
	}
	m.HearCell(m.cell, &message.Answers{Activities: []message.Activity{{Build: "build", Running: 5, Storing: 2}}})
	m.Tick()
	m.Flush()
	want := shard.Status{Wants: 100, Running: 5, Storing: 2}
	if len(m.reports) != 2 || m.reports[1].Updates[0].Status != want || m.reports[0].Updates[0].Wants != nil {
		t.Fatalf("the leader has %d reports, of which the last is %+v", len(m.reports), m.reports[len(m.reports)-1])
	}
	m.answer(0, &step.Answer{ID: task(3).ID, Failure: step.Fail(step.StepFailed, "exit 1")})
	if failed := m.reports[len(m.reports)-1].Updates[0].Failed; len(failed) != 1 || failed[0].Step != "named" {
		t.Errorf("the leader has the failures %v", failed)
	}
}
