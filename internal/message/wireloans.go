package message

import (
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/wire"
)

// This file gives the messages between two cells their wire form.

// Wire converts loans.
func (l *Loans) Wire() *wire.CellLoans {
	encoded := &wire.CellLoans{
		RollCall: l.RollCall, Requests: each(l.Requests, fromLoanRequest), Returned: l.Returned,
		Claims: each(l.Claims, fromLoanRequest), Refuted: l.Refuted, Queued: l.Queued, Declined: l.Declined,
		Overdue: each(l.Overdue, fromOnBuilder), Stopped: each(l.Stopped, fromOnBuilder), Greeted: l.Greeted,
		Audits: each(l.Audits, fromAudits),
		ToBuilders: each(l.ToBuilders, func(to ToBuilder) *wire.PassedMessage {
			return &wire.PassedMessage{Builder: to.Builder, To: to.Message}
		}),
		FromBuilders: each(l.FromBuilders, func(from FromBuilder) *wire.PassedMessage {
			return &wire.PassedMessage{Builder: from.Builder, From: from.Message, Hello: from.Hello, Doubted: from.Doubted}
		}),
		Grants: each(l.Grants, func(g Grant) *wire.LoanGrant {
			return &wire.LoanGrant{Name: g.Name, Builder: g.Builder, State: g.State, Slots: int64(g.Slots), Memory: g.Memory}
		}),
		Lost: each(l.Lost, func(lost LostLoan) *wire.LoanOnBuilder {
			return &wire.LoanOnBuilder{Name: lost.Name, Builder: lost.Builder, Counts: lost.Counts}
		}),
	}
	if c := l.Census; c != nil {
		encoded.Census = &wire.CellCensus{Groups: each(c.Groups, fromGroup), Changes: each(c.Changes, fromChange)}
	}
	if l.Offers != nil {
		encoded.Offers = &wire.CellOffers{Pools: each(l.Offers.Pools, fromOffer)}
	}
	if l.Holdings != nil {
		encoded.Holdings = &wire.CellHoldings{
			Pools: each(l.Holdings.Pools, fromHoldings), Unstoppable: each(l.Holdings.Unstoppable, fromUnstoppable),
		}
	}
	if late := l.Lateness; late != nil {
		encoded.Lateness = &wire.CellLateness{Runs: each(late.Runs, fromLateRun), Overrun: late.Overrun.Microseconds()}
	}
	return encoded
}

// ToLoans undoes Wire.
func ToLoans(l *wire.CellLoans) *Loans {
	loans := &Loans{
		RollCall: l.GetRollCall(), Requests: each(l.GetRequests(), toLoanRequest), Returned: l.GetReturned(),
		Claims: each(l.GetClaims(), toLoanRequest), Refuted: l.GetRefuted(), Queued: l.GetQueued(), Declined: l.GetDeclined(),
		Overdue: each(l.GetOverdue(), toOnBuilder), Stopped: each(l.GetStopped(), toOnBuilder), Greeted: l.GetGreeted(),
		Audits: each(l.GetAudits(), toAudits),
		ToBuilders: each(l.GetToBuilders(), func(to *wire.PassedMessage) ToBuilder {
			return ToBuilder{Builder: to.GetBuilder(), Message: to.GetTo()}
		}),
		FromBuilders: each(l.GetFromBuilders(), func(m *wire.PassedMessage) FromBuilder {
			return FromBuilder{Builder: m.GetBuilder(), Message: m.GetFrom(), Hello: m.GetHello(), Doubted: m.GetDoubted()}
		}),
		Grants: each(l.GetGrants(), func(g *wire.LoanGrant) Grant {
			return Grant{
				Name: g.GetName(), Builder: g.GetBuilder(), State: g.GetState(), Slots: int(g.GetSlots()), Memory: g.GetMemory(),
			}
		}),
		Lost: each(l.GetLost(), func(lost *wire.LoanOnBuilder) LostLoan {
			return LostLoan{OnBuilder: toOnBuilder(lost), Counts: lost.GetCounts()}
		}),
	}
	if c := l.GetCensus(); c != nil {
		loans.Census = &Census{Groups: each(c.GetGroups(), toGroup), Changes: each(c.GetChanges(), toChange)}
	}
	if l.GetOffers() != nil {
		loans.Offers = &Offers{Pools: each(l.GetOffers().GetPools(), toOffer)}
	}
	if h := l.GetHoldings(); h != nil {
		loans.Holdings = &Holdings{
			Pools: each(h.GetPools(), toHoldings), Unstoppable: each(h.GetUnstoppable(), toUnstoppable),
		}
	}
	if late := l.GetLateness(); late != nil {
		loans.Lateness = &Lateness{Runs: each(late.GetRuns(), toLateRun), Overrun: wire.Micros(late.GetOverrun())}
	}
	return loans
}

func fromLateRun(r LateRun) *wire.LateRun {
	return &wire.LateRun{Key: r.Key, Took: r.Took.Microseconds()}
}

func toLateRun(r *wire.LateRun) LateRun {
	return LateRun{Key: r.GetKey(), Took: wire.Micros(r.GetTook())}
}

func fromHoldings(p PoolHoldings) *wire.PoolHoldings {
	return &wire.PoolHoldings{
		Platform: p.Platform, Image: p.Image[:], Hungry: p.Hungry,
		Starved: each(p.Starved, func(id string) []byte { return []byte(id) }),
		Users: each(p.Users, func(h Holding) *wire.UserHolding {
			return &wire.UserHolding{User: []byte(h.User), Slots: int64(h.Slots)}
		}),
	}
}

func toHoldings(p *wire.PoolHoldings) PoolHoldings {
	return PoolHoldings{
		Platform: p.GetPlatform(), Image: wire.ToDigest(p.GetImage()), Hungry: p.GetHungry(),
		Starved: each(p.GetStarved(), func(id []byte) string { return string(id) }),
		Users: each(p.GetUsers(), func(h *wire.UserHolding) Holding {
			return Holding{User: string(h.GetUser()), Slots: int(h.GetSlots())}
		}),
	}
}

func fromUnstoppable(h UnstoppableHolding) *wire.UnstoppableHolding {
	return &wire.UnstoppableHolding{
		Platform: []byte(h.Platform), Image: h.Image[:], User: []byte(h.User),
		Slots: int64(h.Slots), Ticket: h.Ticket, Priority: int32(h.Priority), Raised: h.Raised, Placed: h.Placed,
	}
}

func toUnstoppable(h *wire.UnstoppableHolding) UnstoppableHolding {
	return UnstoppableHolding{
		Platform: string(h.GetPlatform()), Image: wire.ToDigest(h.GetImage()), User: string(h.GetUser()),
		Slots: int(h.GetSlots()), Ticket: h.GetTicket(), Priority: wire.Priority(h.GetPriority()),
		Raised: h.GetRaised(), Placed: h.GetPlaced(),
	}
}

func fromAudits(a Audits) *wire.OfferedAudits {
	return &wire.OfferedAudits{Offered: wire.FromAudits(a.Offered), Expires: uint32(a.Expires)}
}

func toAudits(a *wire.OfferedAudits) Audits {
	return Audits{Offered: wire.ToAudits(a.GetOffered()), Expires: content.Period(a.GetExpires())}
}

func fromOnBuilder(on OnBuilder) *wire.LoanOnBuilder {
	return &wire.LoanOnBuilder{Name: on.Name, Builder: on.Builder}
}

func toOnBuilder(on *wire.LoanOnBuilder) OnBuilder {
	return OnBuilder{Name: on.GetName(), Builder: on.GetBuilder()}
}

func fromLoanRequest(r LoanRequest) *wire.LoanRequest {
	return &wire.LoanRequest{
		Name: r.Name, Task: wire.FromTask(r.Task), Remaining: r.Remaining.Microseconds(),
		Build: []byte(r.Build), User: []byte(r.User), Priority: int32(r.Priority),
		Terms: uint32(r.Terms), Stops: int32(r.Stops), NoBackup: r.NoBackup,
		Memory: r.Memory, Disk: r.Disk, Guess: r.Guess, Alone: r.Alone, Avoid: r.Avoid, FailedOn: r.FailedOn,
	}
}

func toLoanRequest(r *wire.LoanRequest) LoanRequest {
	return LoanRequest{
		Name: r.GetName(), Task: wire.ToTask(r.GetTask()), Remaining: wire.Micros(r.GetRemaining()),
		Build: string(r.GetBuild()), User: string(r.GetUser()), Priority: wire.Priority(r.GetPriority()),
		Terms: LoanTerms(r.GetTerms()), Stops: int(r.GetStops()), NoBackup: r.GetNoBackup(),
		Memory: r.GetMemory(), Disk: r.GetDisk(), Guess: r.GetGuess(), Alone: r.GetAlone(),
		Avoid: r.GetAvoid(), FailedOn: r.GetFailedOn(),
	}
}

func fromGroup(g BuilderGroup) *wire.BuilderGroup {
	return &wire.BuilderGroup{
		Platform: g.Platform, Image: g.Image[:], Slots: int64(g.Slots), Memory: g.Memory, Disk: g.Disk, Count: int64(g.Count),
		Working: g.Working, Troubles: uint32(g.Troubles), Slowness: int32(g.Slowness),
		Unsettling: g.Unsettling, Rereading: g.Rereading, Finishing: g.Finishing,
		SlowTraffic: g.SlowTraffic, MeasuredRate: g.MeasuredRate,
	}
}

func toGroup(g *wire.BuilderGroup) BuilderGroup {
	return BuilderGroup{Count: int(g.GetCount()), BuilderKind: BuilderKind{
		Platform: g.GetPlatform(), Image: wire.ToDigest(g.GetImage()),
		Slots: int(g.GetSlots()), Memory: g.GetMemory(), Disk: g.GetDisk(),
		Working: g.GetWorking(), Troubles: Troubles(g.GetTroubles()), Slowness: int8(g.GetSlowness()),
		Unsettling: g.GetUnsettling(), Rereading: g.GetRereading(), Finishing: g.GetFinishing(),
		SlowTraffic: g.GetSlowTraffic(), MeasuredRate: g.GetMeasuredRate(),
	}}
}

func fromChange(c SystemChange) *wire.SystemChange {
	return &wire.SystemChange{Platform: c.Platform, Description: []byte(c.Description), File: []byte(c.File)}
}

func toChange(c *wire.SystemChange) SystemChange {
	return SystemChange{Platform: c.GetPlatform(), Description: string(c.GetDescription()), File: string(c.GetFile())}
}

func fromOffer(o Offer) *wire.PoolOffer {
	return &wire.PoolOffer{
		Platform: o.Platform, Image: o.Image[:], Turnover: int64(o.Turnover),
		Spare: int64(o.Spare), Stoppable: int64(o.Stoppable), Slots: int64(o.Slots), Memory: o.Memory,
	}
}

func toOffer(o *wire.PoolOffer) Offer {
	return Offer{
		Platform: o.GetPlatform(), Image: wire.ToDigest(o.GetImage()), Turnover: int(o.GetTurnover()),
		Spare: int(o.GetSpare()), Stoppable: int(o.GetStoppable()), Slots: int(o.GetSlots()), Memory: o.GetMemory(),
	}
}
