package state

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A pin holds the horizon back, as a build would that was accepted in the pin's period. So nothing pinned is ever
// collected, whatever a leader fails to do. The leader stamps the content again and moves that period on, well before
// the horizon comes near. So a pin holds up nothing else. If a bucket has no room for stamps, the leader has it
// collected around the pins instead.

// pinPeriods is the age at which a pin is renewed. The horizon trails by seven.
const pinPeriods = 3

// Pins returns all pins, by name.
func (s *State) Pins() []*wire.Pin {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return sortedValues(s.pins)
}

// Pin returns the pin of a name, or nil.
func (s *State) Pin(name []byte) *wire.Pin {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.pins[string(name)]
}

// DuePins returns those that should be renewed now. An unfinished build holds the horizon back itself.
func (s *State) DuePins() []*wire.Pin {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.DeleteFunc(sortedValues(s.pins), func(pin *wire.Pin) bool {
		unlisted := pin.GetBuild() != "" && len(pin.GetLists()) == 0 && s.RecordsPinLists()
		recent := pin.Size != nil && content.Period(pin.GetPeriod())+pinPeriods > s.Period()
		return s.builds[pin.GetBuild()] != nil || recent && !unlisted
	})
}

// RecordsPinLists reports whether the cluster's protocol has a pin's lists and its command.
func (s *State) RecordsPinLists() bool { return s.hasRulesOf(9) }

// A command names the builds that are its parts.
type command struct{ user, first string }

func commandOf(c *wire.PinnedCommand) command { return command{string(c.GetUser()), c.GetFirst()} }

// indexCommands follows each change of the commands that pins keep.
func (s *State) indexCommands() {
	commands := map[command][]string{}
	for name, pin := range s.pins {
		if pin.GetCommand() != nil {
			key := commandOf(pin.GetCommand())
			commands[key] = append(commands[key], name)
		}
	}
	s.commands.Store(&commands)
}

func (s *State) loadPins() error {
	defer s.indexCommands()
	return loadTable(s.disk, disk.PrefixPin, &s.pins)
}

// pinsOfCommand returns, in no order, the names of the pins that keep a build as a part of their command.
func (s *State) pinsOfCommand(build *wire.Build) []string {
	if commands := s.commands.Load(); commands != nil && len(*commands) > 0 {
		return (*commands)[commandOf(build.Command())]
	}
	return nil
}

// endPart makes the pins of a build's command due, so that they list it.
func (a *application) endPart(build *wire.Build) {
	for _, name := range slices.Sorted(slices.Values(a.pinsOfCommand(build))) {
		pin := proto.CloneOf(a.pins[name])
		pin.Size = nil
		a.putPin(pin)
	}
}

func (a *application) putPin(pin *wire.Pin) Outcome {
	if !proto.Equal(a.Pin(pin.GetName()).GetCommand(), pin.GetCommand()) {
		defer a.indexCommands()
	}
	return put(a, disk.PrefixPin, a.pins, string(pin.GetName()), pin)
}

// Stale reports whether a fact with these receipts would be refused now.
func (s *State) Stale(receipts []*wire.Receipt) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return (&application{State: s}).stale(receipts)
}

func (a *application) addPin(pin *wire.Pin) Outcome {
	switch held := a.Pin(pin.GetName()); {
	case held != nil && held.KeepsAs(pin):
		return Outcome{Verdict: Repeated}
	case held != nil || len(a.pins) >= wire.MaxPins:
		return Outcome{Verdict: Differs}
	case pin.GetBuild() != "" && a.build(pin.GetBuild()).GetAcceptedIndex() != max(pin.GetBuildIndex(), 1):
		return Outcome{Verdict: Unknown}
	case content.Period(pin.GetPeriod()).Oldest() < a.Horizon(),
		content.Period(pin.GetPeriod()).Oldest() < a.buildsHorizon() && a.RecordsPinLists():
		return Outcome{Verdict: Stale}
	}
	pin = proto.CloneOf(pin)
	pin.Index = a.facts
	a.countPin(pin, +1)
	return a.putPin(pin)
}

// heldAs returns the pin that a fact is about, unless it has been removed.
func (a *application) heldAs(pin *wire.Pin) *wire.Pin {
	if held := a.Pin(pin.GetName()); held.GetIndex() == pin.GetIndex() {
		return held
	}
	return nil
}

func (a *application) renewPin(pin *wire.Pin) Outcome {
	if held := a.heldAs(pin); held == nil || held.GetPeriod() > pin.GetPeriod() {
		return Outcome{Verdict: Unknown}
	}
	return a.putPin(pin)
}

func (a *application) removePin(pin *wire.Pin) Outcome {
	if pin = a.heldAs(pin); pin == nil {
		return Outcome{Verdict: Unknown}
	}
	a.countPin(pin, -1)
	if pin.GetCommand() != nil {
		defer a.indexCommands()
	}
	return remove(a, disk.PrefixPin, a.pins, string(pin.GetName()))
}

func (a *application) countPin(pin *wire.Pin, change int) {
	build := proto.CloneOf(a.build(pin.GetBuild()))
	if build == nil {
		return
	}
	if build.Pins = uint32(int(build.GetPins()) + change); build.GetResult() == nil {
		a.putUnfinished(build)
		return
	}
	put(a, disk.PrefixFinished, a.builds, build.GetId(), build)
	a.finished = append(a.finished, build.GetId())
}
