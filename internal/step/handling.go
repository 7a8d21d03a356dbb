package step

import (
	"encoding/binary"
	"strings"
)

// MaxAttempts bounds how often a step may run before it counts as failed.
const MaxAttempts = 10

// Handling is what a recipe says of how to run a step, and is no part of the step's identity.
// Its zero value is the default.
//
// It travels in front of the encoded command, so that it reaches all who have that. It is encoded as
// handlingMark and a text. The default takes no bytes.
type Handling struct {
	Retries int // how often the step may run again after it has failed: one less than "attempts"
}

// handlingMark is a number in a longer form than it needs, so no command begins with it.
const handlingMark = "\x80\x00"

func (h Handling) appendHandling(out []byte) []byte {
	if h == (Handling{}) {
		return out
	}
	return appendText(append(out, handlingMark...), string(binary.AppendUvarint(nil, uint64(h.Retries))))
}

// split returns the encoded Handling, and the rest, which is what identities cover.
func (e EncodedCommand) split() (handling, identified EncodedCommand) {
	rest, marked := strings.CutPrefix(string(e), handlingMark)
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

// HasHandling reports whether e's Handling is not the default.
func (e EncodedCommand) HasHandling() bool { return len(e.identified()) < len(e) }

// Handling returns that part of e without decoding the rest. It is within the limits, even if e is forged.
func (e EncodedCommand) Handling() Handling {
	handling, _ := e.split()
	r := reader{rest: string(handling)}
	return Handling{Retries: int(min(r.number(), MaxAttempts-1))}
}
