package dispatcher

import (
	"maps"
	"reflect"
	"slices"

	"github.com/quarrylabs/quarry/internal/message"
)

// Whether a user holds no slot, or more than a fair share, is judged for the whole farm. So once a second, each cell
// tells the others who holds its slots.

// holdings are busy slots, by user.
type holdings struct {
	of    map[string]int // those who only wait are listed too
	total int
}

func (h *holdings) add(user string, slots int) { h.of[user], h.total = h.of[user]+slots, h.total+slots }

func (h *holdings) isBeyondShare(slots int) bool { return slots > 1 && slots*len(h.of) > h.total }

// holdingsIn returns those of this cell's part of a pool.
func holdingsIn(p *pool) *holdings {
	h := &holdings{of: map[string]int{}}
	for u := range p.Work.queue.Users() {
		if u.Held() > 0 || u.BuildsWaiting() > 0 {
			h.add(u.Name, u.Busy())
		}
	}
	return h
}

// withPeers returns h with what the other cells have last said of the pool.
func (ep *epoch) withPeers(h *holdings, p *pool) *holdings {
	all := &holdings{maps.Clone(h.of), h.total}
	for _, peer := range ep.peers {
		for _, held := range peer.holdingsOf(p).Users {
			all.add(held.User, held.Slots)
		}
	}
	return all
}

func (p *peer) holdingsOf(of *pool) message.PoolHoldings {
	for i := 0; p.holdings != nil && i < len(p.holdings.Pools); i++ {
		if h := p.holdings.Pools[i]; h.Platform == of.Platform.Name && h.Image == of.Image {
			return h
		}
	}
	return message.PoolHoldings{}
}

// tellHoldings comes once a second.
func (bd *board) tellHoldings() {
	all := &message.Holdings{Unstoppable: bd.unstoppables.told}
	for _, p := range bd.Fleet.Staffed {
		told := message.PoolHoldings{Platform: p.Platform.Name, Image: p.Image, Hungry: len(p.Work.hungry) > 0}
		h := holdingsIn(p)
		for _, user := range slices.Sorted(maps.Keys(h.of)) {
			told.Users = append(told.Users, message.Holding{User: user, Slots: h.of[user]})
		}
		p.Work.starved = slices.DeleteFunc(p.Work.starved, func(s *share) bool { return s.Build.dropped || !s.Build.starved })
		for _, s := range p.Work.starved {
			told.Starved = append(told.Starved, s.Build.id)
		}
		all.Pools = append(all.Pools, told)
	}
	for _, p := range bd.peers {
		if p.connected && !reflect.DeepEqual(p.sentHoldings, all) {
			p.sentHoldings, p.message().Holdings = all, all
		}
	}
}
