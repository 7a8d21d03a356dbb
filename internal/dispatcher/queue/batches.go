package queue

import "time"

// A batch is claims that came together, the longest remaining path first.
type batch[S Step] struct {
	longest time.Duration // that of the first
	serial  uint64        // the lower goes first among equals
	claims  []Claim[S]    // never empty
}

func (b *batch[S]) before(other *batch[S]) bool {
	return b.longest > other.longest || b.longest == other.longest && b.serial < other.serial
}

// batches is a heap. Hundreds of builds may claim the same steps, so nearly all claims are spent by another build's
// turn, and each of those moves a batch. So it compares values in place, where a Ranking would follow pointers.
type batches[S Step] []batch[S]

func (h *batches[S]) push(b batch[S]) {
	b.longest = b.claims[0].Remaining
	*h = append(*h, b)
	all, at := *h, len(*h)-1
	for ; at > 0 && b.before(&all[(at-1)/2]); at = (at - 1) / 2 {
		all[at] = all[(at-1)/2]
	}
	all[at] = b
}

// dropFirst removes the first claims of the first batch.
func (h *batches[S]) dropFirst(claims int) {
	all := *h
	b := all[0]
	if b.claims = b.claims[claims:]; len(b.claims) > 0 {
		b.longest = b.claims[0].Remaining
	} else {
		last := len(all) - 1
		b, all[last] = all[last], batch[S]{}
		if all, *h = all[:last], all[:last]; last == 0 {
			return
		}
	}
	at := 0
	for child := 1; child < len(all); at, child = child, 2*child+1 {
		if child+1 < len(all) && all[child+1].before(&all[child]) {
			child++
		}
		if !all[child].before(&b) {
			break
		}
		all[at] = all[child]
	}
	all[at] = b
}
