package message

import (
	"time"

	"github.com/quarrylabs/quarry/internal/route"
	"github.com/quarrylabs/quarry/internal/wire"
)

// This file gives the messages between the leader and a cell their wire form.

// each converts a list, and keeps nil.
func each[From, To any](list []From, convert func(From) To) (converted []To) {
	for _, item := range list {
		converted = append(converted, convert(item))
	}
	return converted
}

// Wire converts the post of a cell.
func (p Post) Wire(cell int) *wire.CellPost {
	return &wire.CellPost{Cell: uint32(cell), Host: p.Host, Term: p.Epoch.Term, Number: p.Epoch.Number}
}

// ToPost undoes Wire.
func ToPost(post *wire.CellPost) Post {
	return Post{Host: post.GetHost(), Epoch: Epoch{Term: post.GetTerm(), Number: post.GetNumber()}}
}

// Wire converts orders.
func (o *Orders) Wire() *wire.CellOrders {
	encoded := &wire.CellOrders{Applied: o.Applied, Moves: o.Moves}
	for cell, post := range o.Posts {
		encoded.Posts = append(encoded.Posts, post.Wire(cell))
	}
	encoded.Questions = each(o.Questions, func(q Numbered[FarmQuestion]) *wire.FarmQuestion {
		return &wire.FarmQuestion{
			Serial: q.Serial, Topic: uint32(q.Body.Topic), Change: q.Body.Change, Builder: q.Body.Builder, Group: q.Body.Group,
		}
	})
	return encoded
}

// ToOrders undoes Wire.
func ToOrders(o *wire.CellOrders) *Orders {
	questions := each(o.GetQuestions(), func(q *wire.FarmQuestion) Numbered[FarmQuestion] {
		return Numbered[FarmQuestion]{q.GetSerial(), FarmQuestion{
			Topic: FarmTopic(q.GetTopic()), Change: q.GetChange(), Builder: q.GetBuilder(), Group: q.GetGroup(),
		}}
	})
	posts := each(o.GetPosts(), ToPost)
	return &Orders{Seen: Seen{o.GetApplied()}, Posts: posts, Questions: questions, Moves: o.GetMoves()}
}

// Wire converts a report.
func (r *Report) Wire() *wire.CellReport {
	encoded := &wire.CellReport{Facts: r.Facts, Replies: each(r.Replies, fromFarmReply)}
	if s := r.Summary; s != nil {
		encoded.Summary = &wire.CellSummary{
			Steps: int64(s.Steps), Lines: each(s.Lines, fromLine), Running: int64(s.Running), Ready: s.Ready, Routed: true,
			Hot:     each(s.Hot, func(key route.Key) uint64 { return uint64(key) }),
			Applied: s.Applied, Peers: int32(s.Peers), CacheDown: s.CacheDown, Unheard: s.Unheard,
			ImagesSettled: s.ImagesSettled, CanaryImages: s.CanaryImages,
		}
	}
	return encoded
}

// ToReport undoes Wire.
func ToReport(r *wire.CellReport) *Report {
	report := &Report{Facts: r.GetFacts(), Replies: each(r.GetReplies(), toFarmReply)}
	if s := r.GetSummary(); s != nil {
		report.Summary = &Summary{
			Queues:  Queues{Steps: int(s.GetSteps()), Lines: each(s.GetLines(), toLine)},
			Running: int(s.GetRunning()), Ready: s.GetReady(),
			Hot:     each(s.GetHot(), func(key uint64) route.Key { return route.Key(key) }),
			Applied: s.GetApplied(), Peers: int(s.GetPeers()), CacheDown: s.GetCacheDown(), Unheard: s.GetUnheard(),
			ImagesSettled: s.GetImagesSettled(), CanaryImages: s.GetCanaryImages(),
		}
	}
	return report
}

func fromLine(l Line) *wire.PoolLine {
	return &wire.PoolLine{
		Slots: int64(l.Slots), Standing: l.Standing[0].Microseconds(), Drain: l.Drain[0].Microseconds(),
		Standings: each(l.Standing[:], time.Duration.Microseconds), Drains: each(l.Drain[:], time.Duration.Microseconds),
		PerTurn: l.PerTurn.Microseconds(), Turns: each(l.Turns[:], time.Duration.Microseconds),
		Behind: each(l.Behind[:], time.Duration.Microseconds),
		Waiting: each(l.Waiting, func(w Waiting) *wire.WaitingUser {
			return &wire.WaitingUser{User: []byte(w.User), Priority: int32(w.Priority), Builds: int64(w.Builds)}
		}),
	}
}

func toLine(l *wire.PoolLine) Line {
	line := Line{
		Slots: int(l.GetSlots()), Standing: byPriority(l.GetStandings(), l.GetStanding()), Drain: byPriority(l.GetDrains(), l.GetDrain()),
		PerTurn: wire.Micros(l.GetPerTurn()),
		Waiting: each(l.GetWaiting(), func(w *wire.WaitingUser) Waiting {
			return Waiting{User: string(w.GetUser()), Priority: wire.Priority(w.GetPriority()), Builds: int(w.GetBuilds())}
		}),
	}
	copy(line.Turns[:], each(l.GetTurns(), wire.Micros))
	copy(line.Behind[:], each(l.GetBehind(), wire.Micros))
	return line
}

// byPriority takes one time for all priorities from a cell that gives no more.
func byPriority(micros []int64, all int64) (times ByPriority) {
	for i := range times {
		times[i] = wire.Micros(all)
	}
	copy(times[:], each(micros, wire.Micros))
	return times
}

func fromFarmReply(numbered Numbered[FarmReply]) *wire.FarmReply {
	r := numbered.Body
	from := func(d Demand) *wire.Demand {
		return &wire.Demand{Count: d.Count, Slots: d.Slots, Mebibytes: d.Mebibytes}
	}
	return &wire.FarmReply{
		Serial: numbered.Serial, Builders: r.Builders, Snapshot: r.Snapshot, NameTaken: r.NameTaken,
		Known: r.Change.Known, Last: r.Change.Last, WaitingFor: r.Change.WaitingFor,
		Loads: each(r.Loads, func(l PlatformLoad) *wire.LoadPart {
			return &wire.LoadPart{
				Platform: []byte(l.Platform),
				Builders: from(l.Builders), Busy: from(l.Busy), Waiting: from(l.Waiting), Stranded: from(l.Stranded),
			}
		}),
	}
}

func toFarmReply(r *wire.FarmReply) Numbered[FarmReply] {
	to := func(d *wire.Demand) Demand { return Demand{d.GetCount(), d.GetSlots(), d.GetMebibytes()} }
	return Numbered[FarmReply]{r.GetSerial(), FarmReply{
		Builders: r.GetBuilders(), Snapshot: r.GetSnapshot(), NameTaken: r.GetNameTaken(),
		Change: BuilderChange{Known: r.GetKnown(), Last: r.GetLast(), WaitingFor: r.GetWaitingFor()},
		Loads: each(r.GetLoads(), func(l *wire.LoadPart) PlatformLoad {
			return PlatformLoad{
				Platform: string(l.GetPlatform()),
				Builders: to(l.GetBuilders()), Busy: to(l.GetBusy()), Waiting: to(l.GetWaiting()), Stranded: to(l.GetStranded()),
			}
		}),
	}}
}
