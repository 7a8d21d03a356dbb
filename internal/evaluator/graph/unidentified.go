package graph

import (
	"cmp"
	"container/heap"
	"slices"
	"time"
)

// Steps that the walk met together share their page and their directories. Taken by their remaining paths they lie all
// over memory, and cost twice as much. So only a rebuild's longest go in that order. The bulk then goes in the order
// of the walk: it has far more slack than that takes, and the dispatcher orders whatever has to wait.
const longestInOrder, leastBulk = 2048, 4096

// unidentified is the line of steps whose inputs are known.
type unidentified struct {
	byPath  byPath
	inOrder int // taken from byPath since the last bulk

	bulk    []*identification // the next is last
	longest time.Duration     // of the bulk, at most

	serial int
	batch  int // the size of the last
	edited int // jobs: see isEdited
}

func (u *unidentified) Len() int { return len(u.byPath) + len(u.bulk) }

func (u *unidentified) add(job *identification) {
	u.serial++
	job.serial = u.serial
	u.putBack(job)
}

func (u *unidentified) putBack(job *identification) {
	if heap.Push(&u.byPath, job); job.edited {
		u.edited++
	}
}

// take needs a line that is not empty.
func (u *unidentified) take() (job *identification) {
	if len(u.bulk) == 0 && u.inOrder >= longestInOrder && len(u.byPath) >= leastBulk {
		u.bulk, u.longest, u.byPath, u.inOrder = u.byPath, u.byPath[0].remaining, nil, 0
		slices.SortFunc(u.bulk, func(a, b *identification) int { return cmp.Compare(b.serial, a.serial) })
	}
	if len(u.bulk) == 0 || len(u.byPath) > 0 && u.byPath[0].remaining > u.longest {
		job, u.inOrder = heap.Pop(&u.byPath).(*identification), u.inOrder+1
	} else {
		job = takeLast(&u.bulk)
	}
	if job.edited {
		u.edited--
	}
	return job
}

func takeLast(jobs *[]*identification) *identification {
	at := len(*jobs) - 1
	job := (*jobs)[at]
	*jobs = slices.Delete(*jobs, at, at+1)
	return job
}

// byPath is a heap with the longest remaining path first.
type byPath []*identification

func (h byPath) Len() int      { return len(h) }
func (h byPath) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *byPath) Push(job any) { *h = append(*h, job.(*identification)) }
func (h *byPath) Pop() any     { return takeLast((*[]*identification)(h)) }

func (h byPath) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[j].remaining, h[i].remaining), cmp.Compare(h[i].serial, h[j].serial)) < 0
}
