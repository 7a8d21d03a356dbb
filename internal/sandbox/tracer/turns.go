package tracer

// An overlay copies an input up before its first change. A call that opens the file during that copy gets the original,
// and so would a mapping of it, for good. The builder looks only for what is open as the copy begins. So a call that
// may copy an input and one that opens it take turns. See journal/bugs/mapped-inputs.md.

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// turnPatience is how long a call waits for its turn. A thread that is busy does not show whether its call has ended.
const turnPatience = 250 * time.Millisecond

// A passage is a thread's last held call, which may still be under way.
type passage struct {
	notification
	copies bool
	name   []byte  // the path that it opens, until that is resolved
	inputs []inode // those that it names
}

// noteName takes the absolute path that the held call looks up.
func (t *trace) noteName(name []byte) {
	if t.step.TakesTurns {
		t.name = append(t.name[:0], name...)
	}
}

// takeTurn returns once the held call can go on. It follows examine.
func (t *trace) takeTurn() {
	if !t.step.TakesTurns || t.report.Unsure != "" {
		return
	}
	c, own := t.heldCall(), t.passages[t.now.thread]
	if own == nil {
		own = new(passage)
		t.passages[t.now.thread] = own
	}
	delete(t.copying, t.now.thread)
	*own = passage{notification: t.now, name: own.name[:0]}
	switch own.copies = t.use == Write || t.use == Update || t.use == Overwrite; {
	case c.form == renaming || c.form == hardLinking:
		own.copies = true
		for _, at := range [][2]argument{{c.dir, c.path}, {c.otherDir, c.other}} {
			if target, ok := t.locate(at[0], at[1], false); ok {
				own.name = []byte(target.Path)
				t.resolve(own)
			}
		}
	case own.copies || c.form == opening || c.form == openingHow || c.kind == Execute:
		own.name = append(own.name, t.name...)
	}
	t.name = t.name[:0]
	others := t.copying
	if own.copies || len(others) > 0 {
		t.resolve(own)
	}
	if own.copies && own.inputs != nil {
		others, t.copying[t.now.thread] = t.passages, own
	} else if c.form == renaming { // their paths may soon lead elsewhere
		others = t.passages
	}
	for thread, other := range others {
		if other == own {
			continue
		}
		if t.resolve(other); sharesAny(own.inputs, other.inputs) && !other.awaitEnd(turnPatience) {
			t.doubt("one of its threads opened an input while another may have been changing it")
			return
		} else if other.inputs == nil || other.hasEnded() {
			delete(t.passages, thread)
			delete(t.copying, thread)
		}
	}
}

func (t *trace) resolve(p *passage) {
	if len(p.name) > 0 {
		if input, is := t.inputAt(string(p.name)); is {
			p.inputs = append(p.inputs, input)
		}
		p.name = p.name[:0]
	}
}

func sharesAny(some, others []inode) bool {
	return slices.ContainsFunc(some, func(one inode) bool { return slices.Contains(others, one) })
}

func (p *passage) awaitEnd(patience time.Duration) bool {
	for limit := time.Now().Add(patience); !p.hasEnded(); time.Sleep(100 * time.Microsecond) {
		if time.Now().After(limit) {
			return false
		}
	}
	return true
}

// hasEnded reports whether the thread has gone, or waits in anything but this call.
func (p *passage) hasEnded() bool {
	waitsIn := string(readProc(int(p.thread), "syscall"))
	if waitsIn == "" { // it may also hide that
		state := readProc(int(p.thread), "status").last("State")
		return state == "" || state == "(zombie)" || state == "(dead)"
	}
	this := fmt.Sprintf("%d %#x %#x %#x ", p.number, p.arguments[0], p.arguments[1], p.arguments[2])
	return !strings.HasPrefix(waitsIn, "running") && !strings.HasPrefix(waitsIn, this)
}
