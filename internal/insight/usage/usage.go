// Package usage sums up what a farm has done: its load, who used it, and which steps were slow, failed or were flaky.
//
// The leader adds to an open page, and closes that about once a second. The ledger keeps the closed pages, so the next
// leader goes on with them. Neighbouring pages are merged as they age, and each table of a page has a bound, so a
// week takes about 200 pages however many builds it had. No build waits for any of this. See journal/usage.md.
package usage

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// SampleInterval is how often the load is sampled. A shorter one would cost each cell more passes over its builds.
	SampleInterval = time.Second
	// idleInterval is how long a page stays open while nothing happens, so that an idle cluster seldom writes.
	idleInterval = time.Minute
	// agePerLength says when pages are merged: a page is at least so many times as old as it is long. That is also
	// how exact the start of a question's window is.
	agePerLength = 12

	header = "quarry usage 1\n"
)

// A Moment is the time by the leader's clock, which people ask by, and by the ledger's stopwatch, which pages age by.
type Moment struct {
	Clock     time.Time
	Stopwatch time.Duration
}

// A Log is safe for concurrent use.
type Log struct {
	mu     sync.Mutex
	closed []closedPage // oldest first
	open   *page
	summed []uint64 // the finished indexes of the builds that the open page counts
	lively bool     // a slot was busy or a build ended, in the open page's time
	memory
}

// A closedPage is kept as it is stored, which takes a fifth of the memory.
type closedPage struct {
	number uint64
	extent
	data []byte
}

// NewLog returns a log whose first page begins now.
func NewLog(now Moment) *Log { return &Log{open: newPage(extentAt(now))} }

// Restore takes a page that an earlier leader stored. They must come in order, and before any is closed.
func (l *Log) Restore(number uint64, data []byte) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	stored, err := decode(data)
	l.closed = append(l.closed, closedPage{number, extentOf(stored), slices.Clone(data)}) // one that is unread expires
	l.recall(stored)
	return err
}

// Sample notes the farm's load, as it is taken to have been for the last stretch of time.
// labelsOf returns those of an unfinished build.
func (l *Log) Sample(now time.Time, stretch time.Duration, farm *wire.ClusterSnapshot, labelsOf func(string) []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	length := stretch.Microseconds()
	for _, p := range farm.GetPlatforms() {
		l.open.points = append(l.open.points, &wire.UsagePoint{
			Platform: p.GetPlatform(), Time: now.UnixMicro() - length, Length: length, Sampled: length,
			Slots: float64(p.GetSlots()), Busy: float64(p.GetBusy()), Waiting: float64(p.GetWaiting()),
			Stranded: float64(p.GetStranded()), BuildersWanted: float64(p.GetBuildersWanted()), Short: shortage(p),
		})
	}
	for _, queue := range farm.GetQueues() {
		if queue.GetSlots() > 0 {
			l.open.users.row(string(queue.GetUser())).SlotTime += queue.GetSlots() * length
			l.lively = true
		}
	}
	for build, slots := range farm.GetBuildSlots() {
		for _, label := range usersLabels(labelsOf(build)) {
			l.open.labels.row(label).SlotTime += slots * length
		}
	}
}

// Skip notes that a finished build will never be counted, since it is forgotten.
func (l *Log) Skip(finishedIndex uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.summed = append(l.summed, finishedIndex)
}

// Close closes the open page, merges the pages that have aged, and drops those that are older than the retention time.
// It returns what the ledger must do likewise. It returns nil if nothing has happened
// and the page is young, or if the page is empty and early is set.
func (l *Log) Close(now Moment, retention time.Duration, early bool) *wire.UsageNoted {
	l.mu.Lock()
	defer l.mu.Unlock()
	young := now.Stopwatch.Microseconds()-l.open.began < idleInterval.Microseconds()
	if !l.lively && young && (!early || len(l.open.points) == 0) {
		return nil
	}
	var number uint64
	if len(l.closed) > 0 {
		number = l.closed[len(l.closed)-1].number + 1
	}
	changes := &wire.UsageNoted{Pages: map[uint64][]byte{}, Summed: l.summed}
	l.age(now, retention, changes.GetPages())
	l.open.extent = l.open.with(extentAt(now))
	l.closed = append(l.closed, l.open.close(number))
	changes.Pages[number] = l.closed[len(l.closed)-1].data
	l.open, l.summed, l.lively = newPage(extentAt(now)), nil, false
	return changes
}

// age puts the pages that it changes in changed, and nil for those that it drops.
func (l *Log) age(now Moment, retention time.Duration, changed map[uint64][]byte) {
	var kept []closedPage
	for _, p := range l.closed {
		age, last := now.Stopwatch.Microseconds()-p.ended, len(kept)-1
		switch {
		case age > retention.Microseconds():
			changed[p.number] = nil
		case last >= 0 && kept[last].with(p.extent).fitsIn(age/agePerLength):
			kept[last] = merge(kept[last], p).close(kept[last].number)
			changed[kept[last].number], changed[p.number] = kept[last].data, nil
		default:
			kept = append(kept, p)
		}
	}
	l.closed = kept
}

func merge(pages ...closedPage) *page {
	sum := newPage(pages[0].extent)
	for _, p := range pages {
		stored, _ := decode(p.data) // Restore has told of one that cannot be read, and it counts as empty
		sum.add(stored)
		sum.extent = sum.with(p.extent)
	}
	return sum
}

func (p *page) close(number uint64) closedPage {
	data, _ := proto.MarshalOptions{}.MarshalAppend([]byte(header), p.stored()) // its texts are bytes, so it cannot fail
	return closedPage{number, p.extent, data}
}

func decode(data []byte) (*wire.UsagePage, error) {
	stored := new(wire.UsagePage)
	if body, known := bytes.CutPrefix(data, []byte(header)); !known || proto.Unmarshal(body, stored) != nil {
		return nil, errors.New("a page of the farm's usage is not in a format that this version of Quarry can read")
	}
	return stored, nil
}

// usersLabels leaves out those that Quarry has given.
func usersLabels(labels []string) []string {
	return slices.DeleteFunc(slices.Clone(labels), wire.IsOwnLabel)
}
