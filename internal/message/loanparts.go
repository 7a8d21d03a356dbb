package message

import (
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/wire"
)

// Parts returns messages that together have the effect of l. Each has steps and reports of about wire.PartBytes at
// most, or a single one. So no number of large steps makes a message too large to arrive.
func (l *Loans) Parts() []*Loans {
	part := &Loans{RollCall: l.RollCall, Census: l.Census, Holdings: l.Holdings, Lateness: l.Lateness}
	parts, bytes := []*Loans{part}, int64(0)
	makeRoom := func(size int64) {
		if bytes > 0 && bytes+size > wire.PartBytes {
			part, bytes = new(Loans), 0
			parts = append(parts, part)
		}
		bytes += size
	}
	for _, request := range l.Requests {
		makeRoom(request.weight())
		part.Requests = append(part.Requests, request)
	}
	part.Returned = l.Returned
	for _, to := range l.ToBuilders {
		for _, message := range to.Message.Parts() {
			makeRoom(int64(proto.Size(message)))
			part.ToBuilders = append(part.ToBuilders, ToBuilder{Builder: to.Builder, Message: message})
		}
	}
	for _, claim := range l.Claims {
		makeRoom(claim.weight())
		part.Claims = append(part.Claims, claim)
	}
	part.Refuted = l.Refuted
	for _, audits := range l.Audits {
		for i := range audits.Offered {
			makeRoom(audits.Offered[i].Weight())
			part.Audits = append(part.Audits, Audits{Offered: audits.Offered[i : i+1], Expires: audits.Expires})
		}
	}
	part.Offers, part.Queued, part.Declined, part.Grants = l.Offers, l.Queued, l.Declined, l.Grants
	for _, from := range l.FromBuilders {
		makeRoom(int64(proto.Size(from.Message)))
		part.FromBuilders = append(part.FromBuilders, from)
	}
	part.Overdue, part.Stopped, part.Lost, part.Greeted = l.Overdue, l.Stopped, l.Lost, l.Greeted
	return parts
}

func (r LoanRequest) weight() int64 {
	if r.Task == nil {
		return 0
	}
	return r.Task.Weight()
}
