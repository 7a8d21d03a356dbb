package state

import (
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/wire"
)

// decidedList names the one row of the table of members.
const decidedList = "decided"

// Members returns the last list of members that was decided, or nil if the founding one stands.
// It may not be in force yet.
func (s *State) Members() *wire.MemberList {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.members[decidedList]
}

// changeMembers records a list if it is the first of its revision.
func (a *application) changeMembers(list *wire.MemberList) Outcome {
	if held := a.members[decidedList]; list.GetRevision() <= held.GetRevision() && !proto.Equal(held, list) {
		return Outcome{Verdict: Differs}
	}
	if a.Calendar().MembersSince != nil {
		calendar := proto.CloneOf(a.Calendar())
		calendar.MembersSince = nil
		a.setCalendar(calendar)
	}
	return put(a, disk.PrefixMembers, a.members, decidedList, list)
}
