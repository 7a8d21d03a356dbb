package sim

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/query"
	"github.com/quarrylabs/quarry/internal/evaluator/retain"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/model"
	"github.com/quarrylabs/quarry/test/sim/kernel"
)

// This file mirrors pins.go, renewals.go and steps.go of package scheduler.

var errNotListed = errors.New("the build was forgotten, or the term ended, before its steps were listed")

// An archive has the answers about finished builds, for one task of a leader. It knows no command of several builds.
type archive struct {
	term    *term
	runtime *task
}

func (t *term) goWithArchive(body func(archive)) {
	a := archive{t, &task{}}
	a.runtime.store = t.cluster.newStore(schedulerPatience, t.Go(func(*kernel.Task) { body(a) }))
}

func (archive) Parts(_ context.Context, record *wire.Build) ([]*wire.Build, error) {
	return []*wire.Build{record}, nil
}

func (archive) Timings(context.Context, *wire.Build) (*wire.StoredSpans, error) { return nil, nil }

func (a archive) Fix(ctx context.Context, record *wire.Build, view *query.View) ([]content.Node, error) {
	if record.GetListing() == nil {
		lines, err := view.List(ctx)
		if err == nil {
			record, err = a.store(ctx, record, listingOf(lines))
		}
		if err != nil {
			return nil, err
		}
	}
	listing, err := a.stored(ctx, record)
	return append(namedIn(listing.GetSteps()...), content.File(wire.ToRef(record.GetListing()), false)), err
}

func namedIn(lines ...*wire.StepLine) (roots []content.Node) {
	for _, line := range lines {
		if roots = append(roots, content.Tree(wire.ToRef(line.GetReports()))); line.GetEntry() != nil {
			roots = retain.AppendAll(roots, wire.ToEntry(line.GetEntry()))
		}
	}
	return roots
}

func listingOf(lines []query.Line) *wire.StepsBatch {
	listing := new(wire.StepsBatch)
	for _, line := range lines {
		entry := wire.FromEntry(line.Entry)
		if entry != nil {
			entry.Reports = nil // users see the line's
		}
		listing.Steps = append(listing.Steps, &wire.StepLine{
			Name: []byte(line.Name), Id: line.ID[:], How: line.How, Entry: entry,
			Lost: wire.FromNames(line.Lost), Reports: wire.FromRef(line.Reports), Unproved: line.Unproved,
		})
	}
	return listing
}

// listingHeader keeps an empty listing from being no blob.
const listingHeader = "steps\n"

// store returns the build's record, once that has a listing.
func (a archive) store(ctx context.Context, record *wire.Build, listing *wire.StepsBatch) (*wire.Build, error) {
	data, err := proto.Marshal(listing)
	a.term.cluster.must(err)
	bundle, roots := bundleOf(model.File(listingHeader + string(data)))
	if _, err := a.runtime.Upload(ctx, bundle, roots); err != nil {
		return nil, err
	}
	listed := &wire.BuildListed{Id: record.GetId(), Listing: wire.FromRef(roots[0])}
	a.term.Propose(&wire.Fact{Kind: &wire.Fact_BuildListed{BuildListed: listed}})
	for ; !a.term.ended && a.record(record.GetId()) != nil; a.runtime.task.Sleep(reconnectPause) {
		if now := a.record(record.GetId()); now.GetListing() != nil {
			return now, nil
		}
	}
	return nil, errNotListed
}

func (a archive) record(id string) *wire.Build {
	record, err := a.term.replica.State().Build(id)
	a.term.cluster.must(err)
	return record
}

func (a archive) stored(ctx context.Context, record *wire.Build) (*wire.StepsBatch, error) {
	listing, refs := new(wire.StepsBatch), []content.Ref{wire.ToRef(record.GetListing())}
	return listing, a.runtime.Fetch(ctx, refs, func(_ content.Ref, data []byte) error {
		return proto.Unmarshal(data[len(listingHeader):], listing)
	})
}

// steps answers quarry steps.
func (a archive) steps(ctx context.Context, record *wire.Build) (listing *wire.StepsBatch, err error) {
	if record.GetListing() == nil {
		for a.term.asking { // or else Query would wait outside the simulation
			a.runtime.task.Sleep(reconnectPause)
		}
		a.term.asking = true
		repeatable := false
		err = a.term.shard.Query(ctx, a.runtime, record, func(view *query.View) error {
			lines, err := view.List(ctx)
			listing, repeatable = listingOf(lines), view.Repeatable(lines)
			return err
		})
		if a.term.asking = false; err != nil || repeatable {
			return listing, err
		}
		if record, err = a.store(ctx, record, listing); err != nil {
			return nil, err
		}
	}
	return a.stored(ctx, record)
}

// renew returns nil if there was an error.
func (a archive) renew(pin *wire.Pin) *wire.Pin {
	renewed, _, err := a.term.shard.Renew(context.Background(), a.runtime, a, pin)
	if err != nil {
		return nil
	}
	a.term.cluster.checker.checkRenewal(renewed)
	return renewed
}

func (t *term) renewPins() {
	t.goWithArchive(func(a archive) {
		for ; !t.ended; a.runtime.task.Sleep(time.Second) {
			for _, pin := range t.replica.State().DuePins() {
				if renewed := a.renew(pin); renewed != nil {
					t.Propose(&wire.Fact{Kind: &wire.Fact_PinRenewed{PinRenewed: renewed}})
				}
			}
		}
	})
}

// An account is what a leader says of a finished build.
type account struct {
	record  *wire.Build
	listing *wire.StepsBatch
	err     error
}

func (u *users) askAbout(s *store, o *order) {
	u.cluster.checker.toldAccount(o, atLeader(u, s.task, func(t *term, reply func(account)) {
		t.goWithArchive(func(a archive) {
			told := account{record: a.record(o.id()), err: errNotListed}
			if told.record.GetResult() != nil {
				told.listing, told.err = a.steps(context.Background(), told.record)
			}
			t.Confirm(leader.Durable, func() { reply(told) })
		})
	}))
}

// pin tries once to pin a build that has ended, and asks about it for a while. Then it unpins it, unless it is to stay.
func (u *users) pin(o *order, while time.Duration) {
	k := u.cluster.checker
	pin := &wire.Pin{Name: []byte(o.id()), Build: o.id(), BuildIndex: k.builds[o.id()].GetAcceptedIndex()}
	u.start(func(s *store) {
		if u.Chance(2) {
			u.askAbout(s, o)
		}
		verdict := atLeader(u, s.task, func(t *term, reply func(state.Verdict)) {
			t.goWithArchive(func(a archive) {
				if pin := a.renew(pin); pin == nil || pin.GetLost() {
					reply(state.Unknown)
				} else {
					t.post(func() { t.leader.ChangePin(&wire.Fact{Kind: &wire.Fact_PinAdded{PinAdded: pin}}, reply) })
				}
			})
		})
		k.tally["pins "+verdict.String()]++
		k.claims[o.id()].pinned = verdict == state.Recorded || verdict == state.Repeated
		for range 3 {
			s.task.Sleep(while / 3)
			if k.claims[o.id()].pinned {
				u.askAbout(s, o)
			}
		}
		if !o.staysPinned || !k.claims[o.id()].pinned {
			u.unpin(s, o)
		}
	})
}

func (u *users) unpin(s *store, o *order) {
	u.cluster.checker.claims[o.id()].pinned = false
	atLeader(u, s.task, func(t *term, reply func(state.Verdict)) {
		held := &wire.Pin{Name: []byte(o.id()), Index: t.replica.State().Pin([]byte(o.id())).GetIndex()}
		t.leader.ChangePin(&wire.Fact{Kind: &wire.Fact_PinRemoved{PinRemoved: held}}, reply)
	})
}
