package owner

import (
	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/step"
)

// This file makes a ShardOwner's reports to the leader. A busy shard sends thousands a second for the sake of their
// wants. Of those the leader gets one in each tick, unless it has something to decide.

type news struct {
	report  *shard.Report // the shard's latest, without its updates, unless the leader has had it
	last    shard.Report  // only the serial and the load
	changed []*shardBuild // those with an update for the next report
	due     bool          // the next report need not wait
	pressed bool          // the leader must hear now, even without one
	orders  uint64        // how many of the leader's the shard has had
}

func (s *ShardOwner) noteReport(report *shard.Report) {
	n, t := &s.news, &s.toShard
	for ; len(t.passed) > 0 && t.passed[0] <= report.Load.Orders; t.passed = t.passed[1:] {
		n.orders++
	}
	kept := *report
	kept.Updates, kept.Released, kept.ReleasedGroups, kept.Load.Orders = nil, nil, nil, n.orders
	n.report, n.last = &kept, shard.Report{Serial: kept.Serial, Load: kept.Load}
	hasWants := false
	for i := range report.Updates {
		hasWants = hasWants || report.Updates[i].CountWants() > 0
	}
	if n.due || n.pressed || !hasWants || len(kept.Receipts)+len(kept.Stamped) > 0 {
		n.pressed = true
		s.flushLeader() // at once, since the next report would replace these receipts
	}
}

// updateOf returns the build's part of the next Report.
func (s *ShardOwner) updateOf(b *shardBuild) *shard.Update {
	if b.update == nil {
		b.update, s.news.changed = &shard.Update{Build: b.handle}, append(s.news.changed, b)
	}
	return b.update
}

func (s *ShardOwner) noteUpdate(b *shardBuild, from *shard.Update) {
	status, was := from.Status, b.status
	status.Wants = b.Wants()
	b.status = &status
	to := s.updateOf(b)
	to.Moves = append(to.Moves, from.Moves...)
	ends := from.Result != nil || from.GaveUp || len(from.Lapsed) > 0 || from.Error != ""
	if ends {
		to.Result, to.GaveUp, to.Lapsed, to.Error = from.Result, from.GaveUp, from.Lapsed, from.Error
	}
	if ends || len(from.Moves) > 0 || was == nil || was.Wants == 0 && status.Wants > 0 || !was.Rested && status.Rested {
		s.news.pressed = true
	}
}

// noteStatus follows a change of the build's Counts.
func (s *ShardOwner) noteStatus(b *shardBuild) {
	if b.status != nil {
		s.updateOf(b)
	}
}

// noteFailures tells the leader, which gives them to the build's next evaluator, and lists them if it ends the build.
func (s *ShardOwner) noteFailures(b *shardBuild, answers []*step.Answer) {
	for _, answer := range answers {
		if answer.Failure == nil {
			continue
		}
		failure := *answer.Failure // other builds may share it
		if failure.ID = answer.ID; b.record.GetRequest().GetKeepGoing() {
			if name := b.Recording.NameOf(answer.ID); name != "" {
				failure.Step = name
			}
		}
		update := s.updateOf(b)
		update.Failed, s.news.pressed = append(update.Failed, &failure), true
	}
}

func (s *ShardOwner) flushLeader() {
	n := &s.news
	if !n.pressed && (!n.due || n.report == nil) {
		return
	}
	report := n.report
	if report == nil {
		report = new(n.last)
	}
	report.Load.CellWait, report.Load.CellSilence = s.cellWait(), s.cellSilence()
	for _, b := range n.changed {
		if update := b.update; update != nil {
			if b.update = nil; b.status != nil {
				counts := b.Counts()
				update.Status = *b.status
				update.Status.Running, update.Status.Storing = counts.Running, counts.Storing
			}
			report.Updates = append(report.Updates, *update)
		}
	}
	s.config.ToLeader(report)
	n.report, n.changed, n.due, n.pressed = nil, nil, false, false
}
