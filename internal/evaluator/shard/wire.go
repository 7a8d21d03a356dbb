package shard

import (
	"errors"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Wire returns the orders as they are sent. An answer for many builds is sent once.
func (o *Orders) Wire() *wire.EvaluatorOrders {
	message := &wire.EvaluatorOrders{
		Reset_: o.Reset, Verified: o.Verified, Taken: uint64(o.Taken), Allowance: o.Allowance, Accused: o.Accused,
		Dropped: o.Dropped, Assigned: o.Assigned,
	}
	message.Applied, message.Cells, message.Ended = o.Applied, o.Cells, o.Ended
	sent := map[*step.Answer]*wire.SharedAnswer{}
	for _, delivery := range o.Deliveries {
		for _, answer := range delivery.Answers {
			shared := sent[answer]
			if shared == nil {
				shared = &wire.SharedAnswer{Id: answer.ID[:], Entry: wire.FromEntry(answer.Entry), Failure: wire.FromFailure(answer.Failure), Missing: wire.FromRefs(answer.Missing)}
				if sent[answer], message.Answers = shared, append(message.Answers, shared); answer.Entry != nil {
					shared.EntryIndex = answer.Entry.Index
				}
			}
			shared.Builds = append(shared.Builds, delivery.Build)
		}
	}
	return message
}

// ToOrders undoes Wire.
func ToOrders(message *wire.EvaluatorOrders) *Orders {
	orders := &Orders{
		Reset: message.GetReset_(), Verified: message.GetVerified(), Taken: int(message.GetTaken()),
		Allowance: message.GetAllowance(), Accused: message.GetAccused(),
		Dropped: message.GetDropped(), Assigned: message.GetAssigned(),
	}
	orders.Applied, orders.Cells, orders.Ended = message.GetApplied(), message.GetCells(), message.GetEnded()
	places := map[Handle]int{}
	for _, shared := range message.GetAnswers() {
		answer := &step.Answer{
			ID: wire.ToDigest(shared.GetId()), Entry: wire.ToEntry(shared.GetEntry()),
			Failure: wire.ToFailure(shared.GetFailure()), Missing: wire.ToRefs(shared.GetMissing()),
		}
		if answer.Entry != nil {
			answer.Entry.Index = shared.GetEntryIndex()
		}
		for _, build := range shared.GetBuilds() {
			at, ok := places[build]
			if !ok {
				at, places[build], orders.Deliveries = len(places), len(places), append(orders.Deliveries, Delivery{Build: build})
			}
			orders.Deliveries[at].Answers = append(orders.Deliveries[at].Answers, answer)
		}
	}
	return orders
}

// An Encoder writes the Reports of one stream. Its zero value is ready.
type Encoder struct {
	numbers map[*step.Task]uint64
	sent    uint64
}

// Encode returns the stream's next message.
func (e *Encoder) Encode(report *Report) *wire.EvaluatorReport {
	load := report.Load
	message := &wire.EvaluatorReport{
		Serial: report.Serial, Holding: report.Holding, Receipts: wire.FromReceipts(report.Receipts),
		Stamped: wire.FromReceipts(report.Stamped),
		Load: &wire.EvaluatorLoad{
			Applied: load.Applied, Orders: load.Orders, Processors: int32(load.Processors),
			Busy: int32(load.Busy), Stalled: int32(load.Stalled),
			Queued: int32(load.Queued), Memory: load.Memory, DeadCaches: int32(load.DeadCaches),
			CellWait: load.CellWait.Microseconds(), CellSilence: load.CellSilence.Microseconds(), StepsBytes: load.StepsBytes,
		},
	}
	for _, marks := range report.Deaths {
		message.Deaths = append(message.Deaths, &wire.Death{Marks: marks})
	}
	if e.numbers == nil {
		e.numbers = map[*step.Task]uint64{}
	}
	for _, task := range report.Released {
		if number, sent := e.numbers[task]; sent {
			message.Released = append(message.Released, number)
			delete(e.numbers, task)
		}
	}
	for _, update := range report.Updates {
		encoded := &wire.EvaluationUpdate{Build: update.Build, Status: update.Status.wire(), Result: update.Result, GaveUp: update.GaveUp, Error: []byte(update.Error)}
		encoded.Lapsed, encoded.Moves = wire.FromDigests(update.Lapsed), update.Moves
		encoded.Wants, encoded.Remaining = make([]uint64, 0, len(update.Wants)), make([]int64, 0, len(update.Wants))
		for i, want := range slices.Collect(step.AllWants(update.Wants, update.Groups)) {
			if i == 0 || want.AbsentAt < encoded.GetAbsentAt() {
				encoded.AbsentAt = want.AbsentAt
			}
			number, sent := e.numbers[want.Task]
			if !sent {
				number, e.numbers[want.Task], message.Tasks = e.sent, e.sent, append(message.Tasks, wire.FromTask(want.Task))
				e.sent++
			}
			encoded.Wants, encoded.Remaining = append(encoded.Wants, number), append(encoded.Remaining, want.Remaining.Microseconds())
		}
		encoded.Audits, encoded.Upcoming = wire.FromAudits(update.Audits), wire.FromUpcoming(update.Upcoming)
		for _, failure := range update.Failed {
			encoded.Failed = append(encoded.Failed, wire.FromFailure(failure))
		}
		message.Updates = append(message.Updates, encoded)
	}
	return message
}

// A Decoder reads what one Encoder wrote. Its zero value is ready.
type Decoder struct {
	tasks    map[uint64]*step.Task
	received uint64
}

var errBadWant = errors.New("a scheduler's report wants a task that it has not sent")

// Decode takes the stream's next message.
func (d *Decoder) Decode(message *wire.EvaluatorReport) (*Report, error) {
	load := message.GetLoad()
	report := &Report{Serial: message.GetSerial(), Holding: message.GetHolding(), Load: Load{
		Applied: load.GetApplied(), Orders: load.GetOrders(), Processors: int(load.GetProcessors()),
		Busy: int(load.GetBusy()), Stalled: int(load.GetStalled()),
		Queued: int(load.GetQueued()), Memory: load.GetMemory(), DeadCaches: int(load.GetDeadCaches()),
		CellWait: wire.Micros(load.GetCellWait()), CellSilence: wire.Micros(load.GetCellSilence()),
		StepsBytes: load.GetStepsBytes(),
	}}
	report.Receipts, report.Stamped = wire.ToReceipts(message.GetReceipts()), wire.ToReceipts(message.GetStamped())
	for _, death := range message.GetDeaths() {
		report.Deaths = append(report.Deaths, death.GetMarks())
	}
	if d.tasks == nil {
		d.tasks = map[uint64]*step.Task{}
	}
	for _, number := range message.GetReleased() {
		report.Released = append(report.Released, d.tasks[number])
		delete(d.tasks, number)
	}
	for _, task := range message.GetTasks() {
		d.tasks[d.received] = wire.ToTask(task)
		d.received++
	}
	for _, encoded := range message.GetUpdates() {
		update := Update{Build: encoded.GetBuild(), Status: toStatus(encoded.GetStatus()), Result: encoded.GetResult(), GaveUp: encoded.GetGaveUp(), Error: string(encoded.GetError())}
		update.Lapsed, update.Moves = wire.ToDigests(encoded.GetLapsed()), encoded.GetMoves()
		update.Wants = make([]step.Want, 0, len(encoded.GetWants()))
		for i, number := range encoded.GetWants() {
			task := d.tasks[number]
			if task == nil || i >= len(encoded.GetRemaining()) {
				return nil, errBadWant
			}
			remaining := time.Duration(encoded.GetRemaining()[i]) * time.Microsecond
			update.Wants = append(update.Wants, step.Want{Task: task, Remaining: remaining, AbsentAt: encoded.GetAbsentAt()})
		}
		update.Audits, update.Upcoming = wire.ToAudits(encoded.GetAudits()), wire.ToUpcoming(encoded.GetUpcoming())
		for _, failure := range encoded.GetFailed() {
			update.Failed = append(update.Failed, wire.ToFailure(failure))
		}
		report.Updates = append(report.Updates, update)
	}
	return report, nil
}

func (s Status) wire() *wire.EvaluationStatus {
	progress := s.Progress.Wire()
	progress.Running, progress.Storing = int64(s.Running), int64(s.Storing)
	return &wire.EvaluationStatus{
		Progress: progress, Wanted: int64(s.Progress.Wanted), Activity: uint32(s.Activity),
		Evaluating: s.Evaluating.Microseconds(),
		Rested:     s.Rested, Stalled: s.Stalled, Wants: int64(s.Wants),
	}
}

func toStatus(s *wire.EvaluationStatus) Status {
	progress := s.GetProgress()
	return Status{
		Progress: evaluator.Progress{Total: int(progress.GetTotal()), Ran: int(progress.GetRan()), Cached: int(progress.GetCached()), Wanted: int(s.GetWanted())},
		Activity: Activity(s.GetActivity()), Evaluating: time.Duration(s.GetEvaluating()) * time.Microsecond,
		Rested: s.GetRested(), Stalled: s.GetStalled(),
		Wants: int(s.GetWants()), Running: int(progress.GetRunning()), Storing: int(progress.GetStoring()),
	}
}
