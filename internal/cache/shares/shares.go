// Package shares counts the bytes that each user has added to one cache node, and decides whose writes the node still
// takes when it runs short. It has no I/O, clock or goroutine.
//
// Nothing is dropped to make room, so a user who floods must be stopped while there is still some for the others.
// A user is stopped who has added more than an equal share, and also more than twice the room that is left. So one user
// leaves a third of the node to the others, and as it fills further, the largest of the rest is stopped next. One of
// two users leaves half, which is the other's share. See journal/shares-of-the-cache.md.
package shares

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
)

// mostPerFree is how many bytes a user beyond an equal share may have for each that is free.
const mostPerFree = 2

// Room is what a node has left.
type Room struct {
	Free int64 // until it takes no write at all
	Kept int64 // so much of that is meant for builds that have been accepted
}

// A Verdict says whether a write is taken.
type Verdict uint8

const (
	// Taken means that there is room.
	Taken Verdict = iota
	// NoRoom means that the node is nearly full, whoever has filled it.
	NoRoom
	// OverShare means that the rest of the room is for other users.
	OverShare
)

// A Row has the bytes that a user has added with one stamp. They count until that is collected.
type Row struct {
	User  []byte         `json:"user"`
	Stamp content.Period `json:"stamp"`
	Bytes int64          `json:"bytes"`
}

type key struct {
	user  string
	stamp content.Period
}

// A Tally is ready at its zero value.
type Tally struct {
	rows   map[key]int64
	byUser map[string]int64
	total  int64
}

// Add counts bytes, or with a negative number takes them back. Those of no user are not counted.
func (t *Tally) Add(user string, stamp content.Period, bytes int64) {
	if user == "" {
		return
	}
	if t.rows == nil {
		t.rows, t.byUser = map[key]int64{}, map[string]int64{}
	}
	row := key{user, stamp}
	bytes = max(bytes, -t.rows[row])
	t.total += bytes
	if t.rows[row] += bytes; t.rows[row] == 0 {
		delete(t.rows, row)
	}
	if t.byUser[user] += bytes; t.byUser[user] == 0 {
		delete(t.byUser, user)
	}
}

// Expire forgets the bytes that were stamped before horizon.
func (t *Tally) Expire(horizon content.Period) {
	for row, bytes := range t.rows {
		if row.stamp < horizon {
			t.Add(row.user, row.stamp, -bytes)
		}
	}
}

// Rows returns all that is counted, in order.
func (t *Tally) Rows() (rows []Row) {
	for row, bytes := range t.rows {
		rows = append(rows, Row{[]byte(row.user), row.stamp, bytes})
	}
	slices.SortFunc(rows, func(a, b Row) int {
		return cmp.Or(bytes.Compare(a.User, b.User), cmp.Compare(a.Stamp, b.Stamp))
	})
	return rows
}

// Of returns what a user has added.
func (t *Tally) Of(user string) int64 { return t.byUser[user] }

// Largest returns the users, from the one who has added most.
func (t *Tally) Largest() []string {
	return slices.SortedFunc(maps.Keys(t.byUser), func(a, b string) int {
		return cmp.Or(cmp.Compare(t.byUser[b], t.byUser[a]), cmp.Compare(a, b))
	})
}

// ForNewBuild judges bytes that are for no accepted build. Of the kept room, only users within their share get any.
func (t *Tally) ForNewBuild(user string, bytes int64, room Room) Verdict {
	free := room.Free - bytes
	over, alone := t.isOver(user, bytes, free-room.Kept)
	switch {
	case over && !alone:
		return OverShare
	case over, free < room.Kept/4, user == "" && free < room.Kept:
		return NoRoom
	}
	return Taken
}

// ForAcceptedBuild judges the bytes of a build that has been accepted, which may use the kept room.
// A lone user leaves half of that to whoever comes next.
func (t *Tally) ForAcceptedBuild(user string, bytes int64, room Room) Verdict {
	free := room.Free - bytes
	over, alone := t.isOver(user, bytes, free)
	switch {
	case user == "":
		return Taken
	case free < 0, alone && free < min(room.Kept/2, t.total+bytes):
		return NoRoom
	case over:
		return OverShare
	}
	return Taken
}

// isOver takes the room that is left once the user has added those bytes.
func (t *Tally) isOver(user string, bytes, left int64) (over, alone bool) {
	own, users := t.byUser[user], int64(len(t.byUser))
	if own == 0 {
		users++
	}
	own += bytes
	return own > (t.total+bytes+left)/users && own > min(users-1, mostPerFree)*left, users == 1
}

// Refused returns the users for whose new builds there is no room, from the one who has added most,
// and whether there is room for all others.
func (t *Tally) Refused(room Room) (users []string, takesOthers bool) {
	if room.Free-room.Kept >= t.total {
		return nil, true
	}
	const newcomer = "\x00"
	if t.ForNewBuild(newcomer, 0, room) != Taken {
		return nil, false
	}
	return slices.DeleteFunc(t.Largest(), func(user string) bool { return t.ForNewBuild(user, 0, room) == Taken }), true
}
