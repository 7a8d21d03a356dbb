package dispatcher

import "container/heap"

// ranked is a member of at most one ranking.
type ranked[T any] interface {
	before(other T) bool
	// place is the member's index in its ranking plus one, or 0 outside it.
	place() *int
}

// A ranking is a heap whose members can move or leave at any time.
type ranking[T ranked[T]] []T

// set puts member in its right place, or takes it out.
func (r *ranking[T]) set(member T, present bool) {
	switch at := *member.place(); {
	case present && at == 0:
		heap.Push(r, member)
	case present:
		heap.Fix(r, at-1)
	case at != 0:
		heap.Remove(r, at-1)
	}
}

func (r *ranking[T]) Len() int           { return len(*r) }
func (r *ranking[T]) Less(i, j int) bool { return (*r)[i].before((*r)[j]) }

func (r *ranking[T]) Swap(i, j int) {
	members := *r
	members[i], members[j] = members[j], members[i]
	*members[i].place(), *members[j].place() = i+1, j+1
}

func (r *ranking[T]) Push(x any) {
	member, _ := x.(T)
	*r = append(*r, member)
	*member.place() = len(*r)
}

func (r *ranking[T]) Pop() any {
	last := len(*r) - 1
	member := (*r)[last]
	clear((*r)[last:])
	*r, *member.place() = (*r)[:last], 0
	return member
}
