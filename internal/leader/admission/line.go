package admission

import (
	"time"

	"github.com/quarrylabs/quarry/internal/wire"
)

// maxTickets bounds the refused builds whose places are remembered. Further ones are at the end of the line.
const maxTickets = 4096

// mostAhead bounds the count of the builds before one, and so its cost. The rest of the line is a crowd.
const mostAhead = 64

// crowd is the time within which refused builds count as having come together. Each place that comes free would
// otherwise stand empty until one certain client returned.
const crowd = 500 * time.Millisecond

// An Applicant is a build that asks to enter.
type Applicant struct {
	ID, User string
	Priority wire.Priority
	Terms
}

// Terms are what is known of a submission, and is not recorded.
type Terms struct {
	Returns bool // its client obeys a retry-after
	AllHits bool // it needs no slot
}

// A ticket is the place in line of a build that was refused.
type ticket struct {
	Applicant
	since, until time.Time // when the build was first refused, and when the ticket expires
	forSlots     bool      // it was last refused for those, so a place under the limit would not let it in
}

// ticketOf returns a new ticket for a build that has none, or has stayed away too long.
func (g *Gate) ticketOf(applicant Applicant, now time.Time) ticket {
	if held := g.tickets[applicant.ID]; !now.After(held.until) && held.ID != "" {
		return ticket{Applicant: applicant, since: held.since}
	}
	return ticket{Applicant: applicant, since: now}
}

func (g *Gate) keep(t ticket, refusal *Refusal, now time.Time) {
	if _, held := g.tickets[t.ID]; held || len(g.tickets) < maxTickets {
		t.until, t.forSlots = now.Add(2*refusal.RetryAfter+shortestWait), refusal.ForSlots
		g.tickets[t.ID] = t
	}
}

// ahead counts the refused builds that come before one: by priority, then those of users with fewer
// unfinished builds, and then by their first refusal. Another user counts once, so a flood holds one place.
//
// A client that does not return by itself may never do so. Its place is kept only from a user who keeps running
// into refusals with several builds unfinished, and would otherwise take every one that comes free.
func (g *Gate) ahead(own ticket, now time.Time, forSlotsToo bool) (builds int) {
	sure, unsure, pushes := map[string]bool{}, map[string]bool{}, false
	for id, other := range g.tickets {
		if now.After(other.until) {
			delete(g.tickets, id)
			continue
		}
		pushes = pushes || other.User == own.User && g.unfinished[own.User] >= 2
		lighter := g.unfinished[own.User] - g.unfinished[other.User]
		switch before := lighter > 0 || lighter == 0 && other.Returns && own.since.Sub(other.since) > crowd; {
		case other.Priority < own.Priority || other.Priority == own.Priority && !before:
		case other.forSlots && !forSlotsToo:
		case !other.Returns:
			unsure[other.User] = true
		case other.User == own.User:
			builds++
		default:
			sure[other.User] = true
		}
		if builds+len(sure) >= mostAhead {
			return mostAhead
		}
	}
	if pushes {
		builds += len(unsure)
	}
	return builds + len(sure)
}
