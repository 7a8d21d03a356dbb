package content

import (
	"cmp"
	"slices"
)

// A Period is a stretch of the cluster's running time, as the ledger counts them from 0.
// Retention goes by periods, so that no clock that jumps can cost data.
type Period uint32

// Oldest returns the earliest period whose receipts still count in p. Cache nodes
// hear of a new period a little late, and an upload takes time.
func (p Period) Oldest() Period { return max(p, 1) - 1 }

// A Stamp says that a blob was needed in a period. It is kept until the horizon passes that.
type Stamp struct {
	Digest Digest
	Period Period
}

// Stamps gives every blob the same period.
func Stamps(digests []Digest, period Period) []Stamp {
	stamps := make([]Stamp, len(digests))
	for i, digest := range digests {
		stamps[i] = Stamp{digest, period}
	}
	return stamps
}

// Period returns the earliest period of the receipts, or 0 if there is none.
func (u *Upload) Period() (earliest Period) {
	for i, receipt := range u.Receipts {
		if i == 0 || receipt.Period < earliest {
			earliest = receipt.Period
		}
	}
	return earliest
}

// A StampSet gives 0 for a blob that is not in it.
type StampSet map[Digest]Period

// Of returns the stamps of refs.
func (s StampSet) Of(refs []Ref) []Stamp {
	stamps := make([]Stamp, len(refs))
	for i := range refs {
		stamps[i] = Stamp{refs[i].Digest, s[refs[i].Digest]}
	}
	return stamps
}

// MergeReceipts returns each node's earliest receipt, with its highest tally,
// and whether no node gave them in two incarnations.
func MergeReceipts(all []Receipt) (merged []Receipt, consistent bool) {
	merged = slices.SortedFunc(slices.Values(all), func(a, b Receipt) int {
		return cmp.Or(cmp.Compare(a.Node, b.Node), cmp.Compare(a.Incarnation, b.Incarnation), cmp.Compare(a.Period, b.Period))
	})
	for i := len(merged) - 1; i > 0; i-- {
		if earlier := &merged[i-1]; earlier.Node == merged[i].Node {
			earlier.Tally = max(earlier.Tally, merged[i].Tally)
		}
	}
	merged = slices.CompactFunc(merged, func(a, b Receipt) bool { return a.Node == b.Node && a.Incarnation == b.Incarnation })
	lives := len(merged)
	merged = slices.CompactFunc(merged, func(a, b Receipt) bool { return a.Node == b.Node })
	return merged, len(merged) == lives
}
