package kernel

import "time"

const retransmission = 200 * time.Millisecond

// An End is one side of a stream. What it sends arrives once and in order, up to
// the point where the stream breaks. A partition only holds it up.
type End struct {
	// OnClose, if not nil, is called when the stream is found to have ended, unless by this side's Close.
	OnClose func()

	process *Process
	peer    *End
	unsent  []func()
	closed  bool
	broken  bool
}

// Connect returns a new stream's two ends.
func Connect(from, to *Process) (near, far *End) {
	near, far = &End{process: from}, &End{process: to}
	near.peer, far.peer = far, near
	return near, far
}

// Send runs deliver at the other end, unless the stream ends first.
func (e *End) Send(deliver func()) {
	if e.closed || e.broken || e.process.dead {
		return
	}
	if e.unsent = append(e.unsent, deliver); len(e.unsent) == 1 {
		e.process.Schedule(e.process.latency(), e.transmit)
	}
	e.process.burn()
}

func (e *End) transmit() {
	from, to := e.process, e.peer.process
	switch {
	case e.broken:
	case from.unreachable[to.Machine] || to.dead && to.silent:
		if !e.closed && !from.dead {
			from.Schedule(retransmission, e.transmit)
		}
	case to.dead || from.Unruly && from.Chance(60):
		for _, end := range []*End{e, e.peer} {
			end.broken = true
			end.process.After(from.latency(), end.notice)
		}
	default:
		for _, deliver := range e.unsent {
			to.After(0, func() {
				if !e.peer.closed {
					deliver()
				}
			})
		}
		e.unsent = nil
	}
}

// Close ends the stream. This side hears nothing more.
func (e *End) Close() {
	e.Send(e.peer.notice)
	e.closed = true
}

// Closed reports whether this side has ended the stream, or found it ended.
func (e *End) Closed() bool { return e.closed }

func (e *End) notice() {
	if !e.closed {
		if e.closed = true; e.OnClose != nil {
			e.OnClose()
		}
	}
}
