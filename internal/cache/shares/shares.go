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

// A Usage has the bytes that each user has added to a node. Its zero value is ready.
type Usage struct {
	byUser map[string]int64
	total  int64
}

// Add counts bytes, or with a negative number takes them back. Those of no user are not counted.
func (u *Usage) Add(user string, bytes int64) {
	if user == "" {
		return
	}
	if u.byUser == nil {
		u.byUser = map[string]int64{}
	}
	bytes = max(bytes, -u.byUser[user])
	u.total += bytes
	if u.byUser[user] += bytes; u.byUser[user] == 0 {
		delete(u.byUser, user)
	}
}

// Of returns what a user has added.
func (u *Usage) Of(user string) int64 { return u.byUser[user] }

// Largest returns the users, from the one who has added most.
func (u *Usage) Largest() []string {
	return slices.SortedFunc(maps.Keys(u.byUser), func(a, b string) int {
		return cmp.Or(cmp.Compare(u.byUser[b], u.byUser[a]), cmp.Compare(a, b))
	})
}

// ForNewBuild judges bytes that are for no accepted build. Of the kept room, only users within their share get any.
func (u *Usage) ForNewBuild(user string, bytes int64, room Room) Verdict {
	free := room.Free - bytes
	over, alone := u.isOver(user, bytes, room, room.Kept, room.Kept)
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
func (u *Usage) ForRestOfBlob(user string, bytes int64, room Room) Verdict {
	verdict := u.ForNewBuild(user, bytes, room)
	if alone := user != "" && u.byUser[user] == u.total; verdict == NoRoom && alone {
		return u.ForAcceptedBuild(user, bytes, room)
	}
	return verdict
}

// ForAcceptedBuild judges the bytes of a build that has been accepted, which may use the kept room.
// A lone user leaves half of that to whoever comes next.
func (u *Usage) ForAcceptedBuild(user string, bytes int64, room Room) Verdict {
	free := room.Free - bytes
	over, alone := u.isOver(user, bytes, room, 0, room.last())
	switch {
	case user == "":
		return Taken
	case free < 0, alone && free < min(room.Kept/2, u.total+bytes):
		return NoRoom
	case over:
		return OverShare
	}
	return Taken
}

// isOver reports whether a user who adds those bytes is beyond an equal share, and leaves too little. Of the room that
// is then free, the user's kind of build may use all but keptFromUser, and others' new builds all but keptFromOthers.
func (u *Usage) isOver(user string, bytes int64, room Room, keptFromUser, keptFromOthers int64) (over, alone bool) {
	own, users := u.byUser[user], int64(len(u.byUser))
	if own == 0 {
		users++
	}
	own += bytes
	left := room.Free - bytes - keptFromUser
	if own <= (u.total+room.Free-keptFromUser)/users {
		return false, users == 1
	}
	return own > mostPerFree*left || room.Free-bytes-keptFromOthers <= u.mostOwed(user, users, room), users == 1
}

// mostOwed returns the most that one other of so many users, or a newcomer, lacks of an equal share.
func (u *Usage) mostOwed(user string, users int64, room Room) int64 {
	all := u.total + room.Free - room.Kept
	owed := all / (users + 1)
	for other, bytes := range u.byUser {
		if other != user {
			owed = max(owed, all/users-bytes)
		}
	}
	return owed
}

// Refused returns the users for whose new builds there is no room, from the one who has added most,
// and whether there is room for all others.
func (u *Usage) Refused(room Room) (users []string, takesOthers bool) {
	if room.Free-room.Kept >= u.total {
		return nil, true
	}
	const newcomer = "\x00"
	if u.ForNewBuild(newcomer, 0, room) != Taken {
		return nil, false
	}
	return slices.DeleteFunc(u.Largest(), func(user string) bool { return u.ForNewBuild(user, 0, room) == Taken }), true
}
