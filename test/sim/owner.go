package sim

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/cell"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/owner"
	"github.com/quarrylabs/quarry/test/sim/kernel"
)

// This file hosts the production ShardOwner, with a simulated loop, and carries its streams to the cells.

const tallyRestated = "shards that stated their wants again for a cell"

// An ownerLife is the owner in one stream between a leader and a shard.
type ownerLife struct {
	*schedulerLife
	owner    *owner.ShardOwner
	ended    bool
	events   []func()
	toLeader *kernel.End
	toShard  *shardLink
	toCells  []*ownerStream

	// For the checker:
	orders, heardOf uint64 // how many of the leader's it has had, and the index in the last
	activities      map[shard.Handle]shard.Activity
	unsure          bool // a stream to a cell has ended since the shard was last told to restate
}

// startOwner puts an owner on a scheduler, between a leader's stream and a shard.
func startOwner(on *schedulerLife, from *evaluatorStream) *ownerLife {
	o := &ownerLife{schedulerLife: on, activities: map[shard.Handle]shard.Activity{}}
	o.toShard = connectShard(o, on)
	o.owner = owner.NewShardOwner(owner.ShardConfig{
		ToLeader: from.carryReport, ToShard: o.toShard.send, Dial: o.dial, Now: on.Wall,
		AuditsUntil: func() content.Period { return leader.AuditsUntil(on.replica.State()) },
	})
	on.Every(owner.TickInterval, func() bool {
		o.post(o.owner.Tick)
		return !o.ended
	})
	return o
}

func (o *ownerLife) end() {
	if !o.ended {
		o.ended = true
		o.toLeader.Close()
		o.toShard.end.Close()
		for _, stream := range slices.Clone(o.toCells) {
			stream.HangUp()
		}
	}
}

// post hands an event to the owner's loop.
func (o *ownerLife) post(event func()) {
	if o.events = append(o.events, event); len(o.events) == 1 {
		o.After(o.Within(time.Millisecond), o.turn)
	}
}

func (o *ownerLife) turn() {
	events := o.events
	if o.events = nil; o.ended {
		return
	}
	for _, event := range events {
		event()
	}
	o.owner.Flush()
}

func (o *ownerLife) hearLeader(orders *shard.Orders) {
	o.orders, o.heardOf = o.orders+1, orders.Applied
	for _, handle := range orders.Dropped {
		delete(o.activities, handle)
	}
	if orders.Cells != nil {
		o.unsure = o.unsure || slices.Contains(message.ToMap(orders.Cells).Cells, message.Post{})
	}
	o.owner.HearLeader(orders)
}

func (o *ownerLife) hearShard(report *shard.Report) {
	for _, update := range report.Updates {
		o.activities[update.Build] = update.Status.Activity
	}
	o.owner.HearShard(report)
}

// An ownerStream goes from an owner to a cell.
type ownerStream struct {
	owner             *ownerLife
	requests, answers *kernel.End
	cell              *cellLife // nil until the stream has reached it
	joined            *cell.Owner
	encoder           message.Encoder
	decoder           message.Decoder
	toCell, toOwner   []*transit
}

// A transit is a message between an owner and a cell, until its receiver has dealt with it.
type transit struct {
	builds  []string
	applied uint64
	arrived bool
}

func stillInTransit(all []*transit, heardOf uint64) []*transit {
	for len(all) > 0 && all[0].arrived && all[0].applied <= heardOf {
		all = all[1:]
	}
	return all
}

// hasInTransit reports whether a message about a build is on its way to a cell or from one, or may have been lost.
func (o *ownerLife) hasInTransit(build string) bool {
	names := func(t *transit) bool { return slices.Contains(t.builds, build) }
	return o.unsure || slices.ContainsFunc(o.toCells, func(s *ownerStream) bool {
		if s.toOwner = stillInTransit(s.toOwner, o.heardOf); s.cell != nil && len(s.cell.events) == 0 {
			s.toCell = stillInTransit(s.toCell, s.cell.actedOn)
		}
		return s.cell == nil || s.cell.ended || s.cell.over || !s.cell.Alive() || s.answers.Closed() ||
			slices.ContainsFunc(s.toCell, names) || slices.ContainsFunc(s.toOwner, names)
	})
}

func (o *ownerLife) dial(_ int, post message.Post) owner.CellStream {
	at := slices.IndexFunc(o.cluster.everyScheduler, func(s *scheduler) bool { return s.Name == post.Host })
	host, s := o.cluster.everyScheduler[at].life, &ownerStream{owner: o}
	s.requests, s.answers = kernel.Connect(o.Process, host.Process)
	s.requests.OnClose = func() { o.post(func() { o.owner.Lost(s) }) }
	s.requests.Send(func() {
		at := slices.IndexFunc(host.cells, func(c *cellLife) bool { return c.Epoch == post.Epoch })
		if at < 0 {
			s.answers.Close()
			return
		}
		c := host.cells[at]
		s.cell, c.streams = c, append(c.streams, s.answers)
		s.answers.OnClose = func() { c.post(func() { c.cell.DisconnectOwner(s.joined) }) }
		c.post(func() { s.joined = c.cell.ConnectOwner(ownersAnswers{s}) })
	})
	o.toCells = append(o.toCells, s)
	return s
}

func (s *ownerStream) HangUp() {
	o := s.owner
	s.requests.Close()
	o.unsure, o.toCells = true, slices.DeleteFunc(o.toCells, func(other *ownerStream) bool { return other == s })
}

func (s *ownerStream) Send(requests *message.Requests) {
	sent := &transit{applied: requests.Applied}
	for _, update := range requests.Builds {
		sent.builds = append(sent.builds, update.Build)
	}
	if sent.builds != nil {
		s.toCell = append(s.toCell, sent)
	}
	encoded := proto.CloneOf(s.encoder.Encode(requests))
	s.requests.Send(func() {
		requests, err := s.decoder.Decode(encoded)
		s.owner.cluster.must(err)
		s.cell.post(func() {
			s.joined.Hear(requests)
			sent.arrived = true
		})
	})
}

// ownersAnswers is the cell's end of an ownerStream.
type ownersAnswers struct{ *ownerStream }

func (s ownersAnswers) Send(answers *message.Answers) {
	o, sent := s.owner, &transit{applied: answers.Applied}
	for _, delivery := range answers.Deliveries {
		sent.builds = append(sent.builds, delivery.Build)
	}
	if sent.builds != nil {
		s.toOwner = append(s.toOwner, sent)
	}
	encoded := proto.CloneOf(answers.Wire())
	s.answers.Send(func() {
		answers, err := message.ToAnswers(encoded)
		o.cluster.must(err)
		o.post(func() {
			o.owner.HearCell(s.ownerStream, answers)
			sent.arrived = true
		})
	})
}
