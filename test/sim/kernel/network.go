package kernel

import "time"

// Cut loses all that one machine sends to another, until Heal.
func (m *Machine) Cut(to *Machine) { m.unreachable[to] = true }

// Isolate cuts a machine off from all the others, both ways.
func (m *Machine) Isolate() {
	for _, other := range m.machines {
		if other != m {
			m.Cut(other)
			other.Cut(m)
		}
	}
}

// CutWhere cuts every link that passes a test.
func (k *Kernel) CutWhere(severed func(from, to *Machine) bool) {
	for _, from := range k.machines {
		for _, to := range k.machines {
			if severed(from, to) {
				from.Cut(to)
			}
		}
	}
}

// Rejoin mends every link of one machine.
func (m *Machine) Rejoin() {
	clear(m.unreachable)
	for _, other := range m.machines {
		delete(other.unreachable, m)
	}
}

// Heal mends every link, and puts out every fuse.
func (k *Kernel) Heal() {
	for _, m := range k.machines {
		clear(m.unreachable)
		m.fuse = 0
	}
}

// Fuse calls blow the moment that the machine has sent so many more messages,
// which may be half way through an event.
func (m *Machine) Fuse(messages int, blow func()) { m.fuse, m.blow = messages, blow }

func (m *Machine) burn() {
	if m.fuse > 0 {
		if m.fuse--; m.fuse == 0 {
			m.blow()
		}
	}
}

func (k *Kernel) latency() time.Duration {
	if k.Unruly && k.Chance(10) {
		return k.Within(time.Millisecond << k.Random.IntN(11))
	}
	return 100*time.Microsecond + k.Within(time.Millisecond)
}

// Reaches reports whether no cut lies on the way to another machine.
func (m *Machine) Reaches(to *Machine) bool { return !m.unreachable[to] }

func (p *Process) reaches(to *Process) bool { return !p.dead && p.Reaches(to.Machine) }

// Send tries to run deliver in another process.
func (p *Process) Send(to *Process, deliver func()) {
	if !p.reaches(to) {
		return
	}
	copies := 1
	if p.Unruly && p.Chance(25) {
		copies = 2 * p.Random.IntN(2)
	}
	for range copies {
		p.schedule(to, p.latency(), deliver)
	}
	p.burn()
}

// SendAtOnce is Send with no delay and no random draw, for messages whose number does not follow from the seed.
func (p *Process) SendAtOnce(to *Process, deliver func()) {
	if p.reaches(to) {
		p.schedule(to, 0, deliver)
	}
}

// Call has another process serve a request, perhaps twice. done is called once: with
// the reply, or with false if the connection is refused or no reply comes in time.
func Call[R any](from, to *Process, timeout time.Duration, serve func(reply func(R)), done func(R, bool)) {
	over := false
	finish := func(reply R, ok bool) {
		if !over {
			over = true
			done(reply, ok)
		}
	}
	if to.dead && !to.silent && from.reaches(to) {
		timeout = from.latency()
	}
	from.After(timeout, func() { finish(*new(R), false) })
	from.Send(to, func() { serve(func(reply R) { to.Send(from, func() { finish(reply, true) }) }) })
}

// Ask is Call for a task that waits.
func Ask[R any](t *Task, to *Process, timeout time.Duration, serve func(reply func(R))) (reply R, ok bool) {
	over := false
	Call(t.Process, to, timeout, serve, func(r R, answered bool) {
		reply, ok, over = r, answered, true
		t.Wake()
	})
	t.WaitFor(func() bool { return over })
	return reply, ok
}
