package audit

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/record"
)

// A pin is one that the cluster has confirmed.
type pin struct {
	name, target string
	made         time.Time
	released     time.Time // when the first unpin was sent
	gone         time.Time // when one was confirmed
}

func (p *pin) covers(e record.Event) bool {
	return p.made.Before(e.Start) && (p.released.IsZero() || e.End.Before(p.released))
}

func (h *history) notePin(e record.Event) {
	if e.Op == record.OpPin && e.Exit == 0 {
		h.pins = append(h.pins, &pin{name: e.Args[0], target: e.Subject, made: e.End})
	}
	for _, p := range h.pins {
		if e.Op != record.OpUnpin || p.name != e.Subject {
			continue
		}
		if p.released.IsZero() {
			p.released = e.Start
		}
		if e.Exit != record.ExitUnreachable { // a repeat finds no such pin
			p.gone = e.End
		}
	}
}

func (h *history) pinsOf(target string) []*pin {
	return slices.DeleteFunc(slices.Clone(h.pins), func(p *pin) bool { return p.target != target })
}

// storedBy returns the digests of the directory that a put stored, and of one file in it.
func storedBy(put record.Event) []string {
	return put.Job.ImageDigests(record.Answer[record.Stored](put).Reference)
}

// pins checks that each listing has the pins that were in force, none as lost, and none that was removed.
func (v *Verdict) pins(h *history) {
	v.Pins = len(h.pins)
	for _, e := range h.events {
		if e.Op != record.OpPins || e.Exit != 0 {
			continue
		}
		listed := lines[record.Pin](e)
		for _, p := range h.pins {
			sound := slices.Contains(listed, record.Pin{Name: p.name})
			if p.covers(e) && !sound {
				v.Broke(record.Pinned, "the pin %s is missing or lost: %s", p.name, quote(e))
			}
			if sound && !p.gone.IsZero() && p.gone.Before(e.Start) {
				v.Broke(record.Pinned, "the pin %s was removed, and is still in %s", p.name, cite(e))
			}
		}
	}
}
