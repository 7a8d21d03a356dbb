package step

import (
	"encoding/binary"
	"strings"
)

// MaxAttempts bounds how often a step may run before it counts as failed.
const MaxAttempts = 10

// MaxMemory bounds Handling.Memory, so that sums of many cannot overflow.
const MaxMemory = 1 << 50

// Handling is what a recipe says of how to run a step, and is no part of the step's identity.
// Its zero value is the default.
//
// It travels in front of the encoded command, so that it reaches all who have that. It is encoded as
// handlingMark and a text. The default takes no bytes.
type Handling struct {
	Retries int   // how often the step may run again after it has failed: one less than "attempts"
	Memory  int64 // the bytes to set aside for it; zero leaves that to be learnt
	// Speculate has spare slots run the steps that a generator is likely to write, while it runs. That can hide all of its
	// time. It is off since wrong guesses waste runs: turn it on for a slow generator. See journal/speculation.md.
	Speculate bool
}

// handlingMark is a number in a longer form than it needs, so no command begins with it.
const handlingMark = "\x80\x00"

func (h Handling) appendHandling(out []byte) []byte {
	if h == (Handling{}) {
		return out
	}
	fields := binary.AppendUvarint(nil, uint64(h.Retries))
	fields = binary.AppendUvarint(fields, uint64(h.Memory))
	fields = appendFlag(fields, h.Speculate)
	// Defaults at the end are left out, so a new field changes no older encoding.
	return appendText(append(out, handlingMark...), strings.TrimRight(string(fields), "\x00"))
}

// split returns the encoded Handling, and the rest, which is what identities cover.
func (e EncodedCommand) split() (handling, identified EncodedCommand) { return e.cut(handlingMark) }

// cut takes a mark and its text off the front of e, if they are there.
func (e EncodedCommand) cut(mark string) (text, after EncodedCommand) {
	rest, marked := strings.CutPrefix(string(e), mark)
	if !marked {
		return "", e
	}
	r := reader{rest: rest}
	return EncodedCommand(r.text()), EncodedCommand(r.rest)
}

func (e EncodedCommand) identified() EncodedCommand {
	_, identified := e.split()
	return identified
}

// Handling returns that part of e without decoding the rest. It is within the limits, even if e is forged.
func (e EncodedCommand) Handling() Handling {
	handling, _ := e.split()
	if handling == "" {
		return Handling{}
	}
	r := reader{rest: string(handling)}
	return Handling{
		Retries: int(min(r.number(), MaxAttempts-1)), Memory: int64(min(r.number(), MaxMemory)), Speculate: r.number() == 1,
	}
}

// ForBuilder returns e without its Handling, which is the leader's business. So no builder refuses a field there that
// its release lacks.
func (e EncodedCommand) ForBuilder() EncodedCommand { return e.identified() }

// CheckHandling refuses a Handling that says more than this release can obey.
func (e EncodedCommand) CheckHandling() *Failure {
	if known := e.Handling().appendHandling(nil); string(known) != string(e[:len(e)-len(e.identified())]) {
		return Fail(InvalidRecipe, "%v", errUnknownCommand)
	}
	return nil
}
