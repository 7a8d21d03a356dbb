package queue

import "container/heap"

// Ranked is a member of at most one Ranking.
type Ranked[T any] interface {
	Before(other T) bool
	// Rank is the member's index in its Ranking plus one, or 0 outside it.
	Rank() *int
}

// A Ranking is a heap whose members can move or leave at any time. The first is the best.
type Ranking[T Ranked[T]] []T

// Set puts member in its right place, or takes it out.
func (r *Ranking[T]) Set(member T, present bool) {
	switch at := *member.Rank(); {
	case present && at == 0:
		heap.Push((*rankingHeap[T])(r), member)
	case present:
		heap.Fix((*rankingHeap[T])(r), at-1)
	case at != 0:
		heap.Remove((*rankingHeap[T])(r), at-1)
	}
}

// ahead counts the members that come before one.
func (r *Ranking[T]) ahead(member T) (members int) {
	for _, other := range *r {
		if other.Before(member) {
			members++
		}
	}
	return members
}

type rankingHeap[T Ranked[T]] []T

func (r *rankingHeap[T]) Len() int           { return len(*r) }
func (r *rankingHeap[T]) Less(i, j int) bool { return (*r)[i].Before((*r)[j]) }

func (r *rankingHeap[T]) Swap(i, j int) {
	members := *r
	members[i], members[j] = members[j], members[i]
	*members[i].Rank(), *members[j].Rank() = i+1, j+1
}

func (r *rankingHeap[T]) Push(x any) {
	member, _ := x.(T)
	*r = append(*r, member)
	*member.Rank() = len(*r)
}

func (r *rankingHeap[T]) Pop() any {
	last := len(*r) - 1
	member := (*r)[last]
	clear((*r)[last:])
	*r, *member.Rank() = (*r)[:last], 0
	return member
}
