// Package shares counts the bytes that each user has added to one cache node, and decides whose writes the node still
// takes when it runs short. It has no I/O, clock or goroutine.
//
// Nothing is dropped to make room, so a user who floods must be stopped while there is still some for the others.
// A user beyond an equal share is stopped while any one other user, or a newcomer, can still fill an equal share, and
// while the room that is left is half of what that user has. As the node fills further, the largest of the rest is
// stopped next. See journal/shares-of-the-cache.md.
package shares

import (
	"cmp"
	"maps"
	"slices"
)

// mostPerFree is how many bytes a user beyond an equal share may have for each that is free.
const mostPerFree = 2

// Room is what a node has left.
type Room struct {
	Free int64 // until it takes no write at all
	Kept int64 // so much of that is meant for builds that have been accepted
}

// last returns the room that no new build gets.
func (r Room) last() int64 { return r.Kept / 4 }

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

// A Tally is ready at its zero value.
type Tally struct {
	byUser map[string]int64
	total  int64
}

// Add counts bytes, or with a negative number takes them back. Those of no user are not counted.
func (t *Tally) Add(user string, bytes int64) {
	if user == "" {
		return
	}
	if t.byUser == nil {
		t.byUser = map[string]int64{}
	}
	bytes = max(bytes, -t.byUser[user])
	t.total += bytes
	if t.byUser[user] += bytes; t.byUser[user] == 0 {
		delete(t.byUser, user)
	}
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
	over, alone := t.isOver(user, bytes, room, room.Kept, room.Kept)
	switch {
	case over && !alone:
		return OverShare
	case over, free < room.last(), user == "" && free < room.Kept:
		return NoRoom
	}
	return Taken
}

// ForRestOfBlob judges the later pieces of a large blob that ForNewBuild has let begin. A lone user may finish it in
// the kept room, as far as that user's accepted builds could go.
func (t *Tally) ForRestOfBlob(user string, bytes int64, room Room) Verdict {
	verdict := t.ForNewBuild(user, bytes, room)
	if alone := user != "" && t.byUser[user] == t.total; verdict == NoRoom && alone {
		return t.ForAcceptedBuild(user, bytes, room)
	}
	return verdict
}

// ForAcceptedBuild judges the bytes of a build that has been accepted, which may use the kept room.
// A lone user leaves half of that to whoever comes next.
func (t *Tally) ForAcceptedBuild(user string, bytes int64, room Room) Verdict {
	free := room.Free - bytes
	over, alone := t.isOver(user, bytes, room, 0, room.last())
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

// isOver reports whether a user who adds those bytes is beyond an equal share, and leaves too little. Of the room that
// is then free, the user's kind of build may use all but keptFromUser, and others' new builds all but keptFromOthers.
func (t *Tally) isOver(user string, bytes int64, room Room, keptFromUser, keptFromOthers int64) (over, alone bool) {
	own, users := t.byUser[user], int64(len(t.byUser))
	if own == 0 {
		users++
	}
	own += bytes
	left := room.Free - bytes - keptFromUser
	if own <= (t.total+room.Free-keptFromUser)/users {
		return false, users == 1
	}
	return own > mostPerFree*left || room.Free-bytes-keptFromOthers <= t.mostOwed(user, users, room), users == 1
}

// mostOwed returns the most that one other of so many users, or a newcomer, lacks of an equal share.
func (t *Tally) mostOwed(user string, users int64, room Room) int64 {
	all := t.total + room.Free - room.Kept
	owed := all / (users + 1)
	for other, bytes := range t.byUser {
		if other != user {
			owed = max(owed, all/users-bytes)
		}
	}
	return owed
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
