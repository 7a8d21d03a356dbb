package order

import (
	"strconv"
	"testing"

	"github.com/quarrylabs/quarry/internal/wire"
)

const term = 7

var release = SubjectOf(&wire.Pin{Name: []byte("release")}, "ada")

// newCopy returns the first copy of a command that has just heard from the leader.
func newCopy(b *Book, command uint64) Copy { return Copy{command, 1, Stamp{term, b.Orders()}} }

func expect(t *testing.T, what string, b *Book, c Copy, about Subject, letIn bool) {
	t.Helper()
	turn, err := b.Admit("ada", c, about)
	if (err == nil) != letIn {
		t.Fatalf("%s: got %v", what, err)
	} else if letIn {
		turn.End()
	} else if now := stampOf(standingIn(err)); now != (Stamp{term, b.Orders()}) {
		t.Fatalf("%s: the refusal has the stamp %+v", what, now)
	}
}

func TestNoCopyComesAfterALaterOneOfItsCommand(t *testing.T) {
	b := NewBook(term)
	first := newCopy(b, 1)
	expect(t, "the second copy", b, Copy{1, 2, first.Stamp}, Subject{}, true)
	expect(t, "the first", b, first, Subject{}, false)
	expect(t, "the third", b, Copy{1, 3, first.Stamp}, Subject{}, true)
	expect(t, "another build, with as old a stamp", b, Copy{2, 1, first.Stamp}, Subject{}, true)
	expect(t, "a copy for the last leader", b, Copy{3, 1, Stamp{term - 1, 99}}, Subject{}, false)
	expect(t, "a copy for the next", b, Copy{3, 2, Stamp{term + 1, 99}}, Subject{}, false)
}

func TestNoCopyComesAfterALaterCommandAboutItsSubject(t *testing.T) {
	b := NewBook(term)
	killed := newCopy(b, 1)
	expect(t, "the later command", b, newCopy(b, 2), release, true)
	expect(t, "the earlier one", b, killed, release, false)
	expect(t, "another subject", b, Copy{3, 1, killed.Stamp}, SubjectOf(&wire.Pin{Name: []byte("other")}, "ada"), true)
	expect(t, "the earlier one, if it still runs", b, Copy{1, 2, Stamp{term, b.Orders()}}, release, true)
}

func TestACommandThatWaitsKeepsNoOtherOut(t *testing.T) {
	b := NewBook(term)
	waiting := newCopy(b, 1)
	expect(t, "its first call", b, waiting, release, true)
	distant := newCopy(b, 2)
	waiting.Number++
	expect(t, "its second", b, waiting, release, true)
	expect(t, "the other command", b, distant, release, true)
}

func TestABookIsBoundedAndForgetsNothingThatItWouldLetIn(t *testing.T) {
	b := NewBook(term)
	overtaken, killed := newCopy(b, 1), newCopy(b, 2)
	expect(t, "the second copy", b, Copy{1, 2, overtaken.Stamp}, Subject{}, true)
	expect(t, "the later command", b, newCopy(b, 3), release, true)
	for i := range uint64(3 * pageCopies) {
		old := Copy{10 + i, 1, Stamp{term, b.Orders() - min(b.Orders(), pageCopies)}}
		expect(t, "a build whose stamp is a page old", b, old, Subject{name: strconv.FormatUint(i, 10)}, true)
		if i%pageCopies < 2 || i%pageCopies > pageCopies-5 {
			expect(t, "the first copy", b, overtaken, Subject{}, false)
			expect(t, "the earlier command", b, killed, release, false)
		}
	}
	if held := len(b.older.numbers) + len(b.older.subjects) + len(b.newer.numbers) + len(b.newer.subjects); held > 4*pageCopies || len(b.lines) > 0 {
		t.Errorf("it holds %d rows and %d lines", held, len(b.lines))
	}
}

func TestOrdersAboutOneSubjectTakeTurns(t *testing.T) {
	b := NewBook(term)
	var turns []*Turn
	for command := range uint64(3) {
		turn, err := b.Admit("ada", newCopy(b, command), release)
		if err != nil {
			t.Fatal(err)
		}
		turns = append(turns, turn)
	}
	check := func(when string, turn int, want bool) {
		t.Helper()
		come := true
		select {
		case <-turns[turn].Come():
		default:
			come = false
		}
		if come != want {
			t.Fatalf("%s, turn %d has come: %v", when, turn, come)
		}
	}
	check("at first", 0, true)
	check("at first", 1, false)
	turns[1].End()
	check("when one has left the line", 2, false)
	turns[0].End()
	turns[0].End()
	check("when the first has ended", 2, true)
}

func TestAStampNeverGoesBackToADeposedLeader(t *testing.T) {
	ctx := WithCommand(t.Context())
	Hear(ctx, &wire.Standing{Term: term, Orders: 1})
	Hear(WithCommand(ctx), &wire.Standing{Term: term - 1, Orders: 99})
	c, _ := ctx.Value(commandKey{}).(*command)
	if got := c.next().Stamp; got != (Stamp{term, 1}) {
		t.Errorf("got %+v", got)
	}
}
