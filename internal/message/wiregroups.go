package message

import (
	"errors"
	"math/bits"
	"slices"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A stream carries each group once, with only the members that are wanted of its cell. A build then wants them by
// the group's number and a mask.

type sentGroups struct {
	sent  map[*step.Group]sentGroup
	count uint64
}

type sentGroup struct {
	number  uint64
	members step.Mask
}

// encodeGroups adds to message the groups that are new, or of which more members are wanted than ever.
func (e *Encoder) encodeGroups(groups []step.GroupWant, to *wire.BuildWants, message *wire.CellRequests) {
	s := &e.groups
	for _, g := range groups {
		sent, known := s.sent[g.Group]
		if !known || g.Mask&^sent.members != 0 {
			if known {
				message.ReleasedGroups = append(message.ReleasedGroups, sent.number)
			} else if s.sent == nil {
				s.sent = map[*step.Group]sentGroup{}
			}
			sent = sentGroup{s.count, sent.members | g.Mask}
			s.sent[g.Group], s.count = sent, s.count+1
			wants := slices.Collect(step.AllWants(nil, []step.GroupWant{{Group: g.Group, Mask: sent.members}}))
			encoded := &wire.WantGroup{Places: uint64(sent.members), Wants: e.tasks.encode(wants, message)}
			message.Groups = append(message.Groups, encoded)
		}
		to.Groups, to.Masks = append(to.Groups, sent.number), append(to.Masks, uint64(g.Mask))
	}
}

func (s *sentGroups) release(requests *Requests, message *wire.CellRequests) {
	for _, group := range requests.ReleasedGroups {
		if sent, known := s.sent[group]; known {
			message.ReleasedGroups = append(message.ReleasedGroups, sent.number)
			delete(s.sent, group)
		}
	}
}

// receivedGroups is the other end's copy of a sentGroups. Each has the mask of its members.
type receivedGroups struct {
	byNumber map[uint64]step.GroupWant
	count    uint64
}

var errBadGroup = errors.New("an owner wants a member of a group that it has not sent")

func (d *Decoder) addGroups(message *wire.CellRequests) error {
	r := &d.groups
	if r.byNumber == nil {
		r.byNumber = map[uint64]step.GroupWant{}
	}
	for _, encoded := range message.GetGroups() {
		members := step.Mask(encoded.GetPlaces())
		wants, err := d.tasks.decode(encoded.GetWants())
		if err != nil || len(wants) != members.Len() {
			return errBadGroup
		}
		group := &step.Group{Wants: make([]step.Want, bits.Len64(uint64(members)))}
		for place := range members.Places {
			group.Wants[place], wants = wants[0], wants[1:]
		}
		r.byNumber[r.count] = step.GroupWant{Group: group, Mask: members}
		r.count++
	}
	return nil
}

func (r *receivedGroups) decode(encoded *wire.BuildWants) (groups []step.GroupWant, err error) {
	masks := encoded.GetMasks()
	for i, number := range encoded.GetGroups() {
		g, known := r.byNumber[number]
		if !known || i >= len(masks) || step.Mask(masks[i])&^g.Mask != 0 {
			return nil, errBadGroup
		}
		groups = append(groups, step.GroupWant{Group: g.Group, Mask: step.Mask(masks[i])})
	}
	return groups, nil
}

func (r *receivedGroups) release(message *wire.CellRequests) {
	for _, number := range message.GetReleasedGroups() {
		delete(r.byNumber, number)
	}
}
