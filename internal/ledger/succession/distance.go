package succession

import "time"

// distanceTicks of following outdate a delay, since routes change.
const distanceTicks = 40

// A distance is the least delay that a scheduler has had since shortly before it began to lead. The lead's work does not explain that part.
type distance struct {
	recent []trips // while it leads, only the least
}

// trips are the delays to most voters, and to the cache nodes.
type trips struct{ voters, caches time.Duration }

func tripsOf(f Fitness) trips { return trips{f.Delay - f.CacheDelay, f.CacheDelay} }

func (d *distance) note(view View) {
	own, now := view.Own, tripsOf(view.Own)
	// A connection that has just broken counts as no delay.
	if !own.Quorum || own.Caches < min(copies, view.Caches) || now.voters <= 0 || now.caches == 0 && now.voters >= slowDelay {
		return
	}
	if d.recent = append(d.recent[max(len(d.recent)-distanceTicks, 0):], now); own.Leads {
		d.recent = append(d.recent[:0], d.least())
	}
}

func (d *distance) least() (least trips) {
	for i, t := range d.recent {
		if i == 0 {
			least = t
		}
		least = trips{min(least.voters, t.voters), min(least.caches, t.caches)}
	}
	return least
}

// beyond returns what queues and losses add to the distance.
func (d *distance) beyond(own Fitness) (toVoters, toCaches time.Duration) {
	now, least := tripsOf(own), d.least()
	return max(now.voters-least.voters, 0), max(now.caches-least.caches, 0)
}
