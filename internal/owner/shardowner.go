package owner

import (
	"maps"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// keptAfterEnd is how long a build's timings wait for the leader to have them stored. The leader asks after
// a second, and gives up ten seconds later.
const keptAfterEnd = 12 * time.Second

// ShardConfig describes the streams of a ShardOwner. No function may block.
type ShardConfig struct {
	ToLeader func(*shard.Report)
	ToShard  func(*shard.Orders)
	// Dial opens a stream to a cell. The host passes on its Answers to HearCell, and its end to Lost.
	Dial func(cell int, post message.Post) CellStream
	Now  func() time.Time
	// AuditsUntil returns the period in which an audit that is offered now expires.
	AuditsUntil func() content.Period
	// AtWork, if set, hears of each build whose wants the owner is about to take.
	AtWork func(shard.Mark)
}

// A ShardOwner is the owner of the builds that one shard has from one leader. It stands in the stream between those
// two, and lasts as long. The leader's orders pass through it. Of the shard's reports it takes the wants to the cells,
// so that the leader hears only how each build stands, and how it ends.
//
// It belongs to one loop, which calls Flush after each batch of other calls.
type ShardOwner struct {
	owner   *Owner
	config  ShardConfig
	builds  map[shard.Handle]*shardBuild // the unfinished, and those of the last keptAfterEnd
	ended   []*shardBuild                // that are still kept, in order
	held    []shard.Handle               // sorted: the builds that the shard has from earlier streams
	cells   cellStreams
	toShard toShard
	credit  credit
	news    news
}

// A shardBuild stays until the build has ended, since the leader may take it from the shard and give it back.
type shardBuild struct {
	*Build
	handle   shard.Handle
	mark     shard.Mark
	record   *wire.Build
	assigned bool                    // the shard has it
	status   *shard.Status           // as the shard last told, since it was assigned
	update   *shard.Update           // for the leader's next Report
	guesses  map[shard.Handle]*Guess // at its generators' recipes, while it is assigned
	ended    time.Duration           // 0 until it has
	leaving  []func(ended bool)      // see WhenLeft
}

type toShard struct {
	orders  *shard.Orders // the owner's own, to send at the next Flush
	sent    uint64        // how many orders the shard has been sent
	passed  []uint64      // the numbers of the leader's orders among those, until the shard has them
	accused shard.Mark    // as in the leader's last orders
	applied uint64        // the highest index of any answer or order
}

// NewShardOwner returns one that has no build. The leader's first orders say where the cells are.
func NewShardOwner(config ShardConfig) *ShardOwner {
	s := &ShardOwner{owner: New(Config{Now: config.Now}), config: config, builds: map[shard.Handle]*shardBuild{}}
	s.news.due = true
	return s
}

// HearLeader takes the leader's next orders.
func (s *ShardOwner) HearLeader(orders *shard.Orders) {
	s.flushShard()
	if orders.Cells != nil {
		s.setMap(message.ToMap(orders.Cells))
	}
	for _, handle := range orders.Ended {
		if b := s.builds[handle]; b != nil {
			s.end(b)
		}
	}
	for _, handle := range orders.Dropped {
		if b := s.builds[handle]; b != nil {
			b.release()
		}
	}
	for _, record := range orders.Assigned {
		s.assign(record)
	}
	passed := *orders
	passed.Cells, passed.Ended = nil, nil
	t := &s.toShard
	t.orders, t.accused, t.applied = &passed, orders.Accused, max(t.applied, orders.Applied)
	s.flushShard()
	t.passed = append(t.passed, t.sent)
	s.owner.Applied(orders.Applied) // only now may the shard get the empty answers that have waited for these orders
}

func (s *ShardOwner) assign(record *wire.Build) {
	b := s.builds[record.GetAcceptedIndex()]
	if b == nil {
		b = &shardBuild{handle: record.GetAcceptedIndex(), mark: shard.MarkOf(record), record: record}
		b.Build = s.owner.Begin(record, func(answers []*step.Answer) { s.deliver(b, answers) })
		b.preview = func(p step.Preview) {
			s.outbox().Previews = append(s.outbox().Previews, shard.Preview{Build: b.handle, Preview: p})
		}
		b.changed = func() { s.noteStatus(b) }
		s.builds[b.handle] = b
		if _, held := slices.BinarySearch(s.held, b.handle); held {
			b.Restate() // so that cells which have its wants answer them at once, however long the restating takes
		}
	} else if !b.assigned {
		b.Recording.SetRested(false)
		b.Restate()
	}
	b.assigned = true
}

// release follows the shard's loss of a build. Its wants stay in the cells.
func (b *shardBuild) release() {
	for _, handle := range slices.Sorted(maps.Keys(b.guesses)) {
		b.guesses[handle].End()
	}
	for _, left := range b.leaving {
		left(b.ended > 0)
	}
	b.assigned, b.lacksRoom, b.status, b.update, b.guesses, b.leaving = false, false, nil, nil, nil, nil
}

func (s *ShardOwner) end(b *shardBuild) {
	b.ended, s.ended = max(s.owner.now, 1), append(s.ended, b)
	b.End()
	b.release()
}

// HearShard takes the shard's next Report.
func (s *ShardOwner) HearShard(report *shard.Report) {
	if len(report.Holding) > 0 {
		s.held = report.Holding
	}
	s.owner.Release(report.Released, report.ReleasedGroups)
	stated, wants := s.cells.hasStated(report.Load.Orders), 0
	for i := range report.Updates {
		update := &report.Updates[i]
		if b := s.builds[update.Build]; b == nil {
			s.updateGuess(update)
		} else if b.assigned {
			s.update(b, update, stated)
		}
		wants += update.CountWants()
	}
	s.noteReport(report)
	s.useCredit(wants)
}

// update is told whether the cells have had all wants that the shard has stated.
func (s *ShardOwner) update(b *shardBuild, update *shard.Update, stated bool) {
	status := update.Status
	if len(update.Wants)+len(update.Groups)+len(update.Upcoming) > 0 {
		shard.NoteAtWork(s.config.AtWork, b.mark, s.toShard.accused)
	}
	b.Update(News{
		Wants: update.Wants, Upcoming: update.Upcoming, Rested: status.Rested && stated, LacksRoom: status.LacksRoom(),
		Groups: update.Groups, Left: status.Progress.Left(),
	})
	if b.Recording.RanElsewhere(update.RanElsewhere); update.ListsRan {
		b.Recording.Succeeded(update.Ran)
	}
	if len(update.Audits) > 0 {
		s.owner.Audit(update.Audits, s.config.AuditsUntil())
	}
	s.noteUpdate(b, update)
}

// updateGuess takes an update that is for no build. A guess lasts while the shard has the build that it is for.
func (s *ShardOwner) updateGuess(update *shard.Update) {
	handle := update.Build
	of, guessed := shard.GuessedFor(handle)
	b := s.builds[of]
	if !guessed || b == nil || !b.assigned {
		return
	}
	if b.guesses == nil {
		b.guesses = map[shard.Handle]*Guess{}
	}
	if b.guesses[handle] == nil {
		user := string(b.record.GetRequest().GetUser())
		b.guesses[handle] = s.owner.NewGuess(user, func(answers []*step.Answer) { s.tellShard(handle, answers) })
	}
	if update.Error == "" {
		b.guesses[handle].Want(update.Wants)
		return
	}
	b.guesses[handle].End()
	delete(b.guesses, handle)
	s.outbox().Dropped = append(s.outbox().Dropped, handle)
}

func (s *ShardOwner) deliver(b *shardBuild, answers []*step.Answer) {
	if b.assigned {
		s.noteFailures(b, answers)
		s.tellShard(b.handle, answers)
	}
}

func (s *ShardOwner) tellShard(handle shard.Handle, answers []*step.Answer) {
	s.outbox().Deliveries = append(s.outbox().Deliveries, shard.Delivery{Build: handle, Answers: answers})
}

func (s *ShardOwner) outbox() *shard.Orders {
	if s.toShard.orders == nil {
		s.toShard.orders = &shard.Orders{}
	}
	return s.toShard.orders
}

func (s *ShardOwner) flushShard() {
	if t := &s.toShard; t.orders != nil {
		t.orders.Accused, t.orders.Applied = t.accused, t.applied
		s.config.ToShard(t.orders)
		t.orders, t.sent = nil, t.sent+1
	}
}

// Tick lets time pass.
func (s *ShardOwner) Tick() {
	s.owner.Tick()
	s.tickCells()
	s.news.due = true
	for len(s.ended) > 0 && s.owner.now-s.ended[0].ended >= keptAfterEnd {
		delete(s.builds, s.ended[0].handle)
		s.ended[0], s.ended = nil, s.ended[1:]
	}
}

// Flush sends the cells, the shard and the leader their news.
func (s *ShardOwner) Flush() {
	s.restateIfDue()
	s.returnCredit()
	s.owner.Flush()
	s.flushShard()
	s.flushLeader()
}

// Build returns a build that the shard has, has had, or has lately ended. For any other it returns nil.
func (s *ShardOwner) Build(handle shard.Handle) *Build {
	if b := s.builds[handle]; b != nil {
		return b.Build
	}
	return nil
}

// WhenLeft calls left once the shard does not have a build, and tells it whether that is because the build has ended.
func (s *ShardOwner) WhenLeft(handle shard.Handle, left func(ended bool)) {
	if b := s.builds[handle]; b != nil && b.assigned {
		b.leaving = append(b.leaving, left)
	} else {
		left(b != nil && b.ended > 0)
	}
}
