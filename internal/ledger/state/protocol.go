package state

import (
	"errors"
	"fmt"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/version"
	"github.com/quarrylabs/quarry/internal/wire"
)

var protocolKey = disk.MetaKey("protocol")

// ErrOutdated means that the ledger holds something that only a later release knows. Nothing is damaged.
var ErrOutdated = errors.New("this program is too old for the ledger, so start a newer one")

// Protocol returns the cluster's protocol, which every scheduler and cache node has. It never falls.
func (s *State) Protocol() int { return max(s.RecordedProtocol(), version.Oldest) }

// RecordedProtocol returns the last that a leader recorded, or 0.
func (s *State) RecordedProtocol() int { return int(s.protocol.Load()) }

// hasRulesOf reports whether the rules that came with a protocol apply to the next fact. It goes by the log alone, and
// never by this program's release, so that every release comes to the same state from a log of any age.
func (s *State) hasRulesOf(protocol int) bool { return s.RecordedProtocol() >= protocol }

func (s *State) loadProtocol() error {
	var protocol uint64
	if err := s.disk.GetNumbers(protocolKey, &protocol); err != nil {
		return err
	}
	s.protocol.Store(protocol)
	return checkProtocol(protocol)
}

func checkProtocol(protocol uint64) error {
	if protocol > version.Protocol {
		return fmt.Errorf("%w: the cluster has protocol %d, and this is quarry %s", ErrOutdated, protocol, version.Own())
	}
	return nil
}

// checkKnown comes before any of the facts is applied. To skip one, or a field of one, would fork the state.
// Releases that recorded no protocol may have logged fields that have since been deleted.
func (s *State) checkKnown(facts []*wire.Fact, fit bool) error {
	strict := s.RecordedProtocol() > 0
	for _, fact := range facts {
		if err := checkProtocol(uint64(fact.GetProtocolRaised())); err != nil {
			return err
		}
		strict = strict || fact.GetProtocolRaised() > 0
		if !fit && (strict || fact.GetKind() == nil) && !wire.Fits(fact, version.Protocol) {
			return fmt.Errorf("%w: quarry %s does not know all of a fact", ErrOutdated, version.Own())
		}
	}
	return nil
}

func (a *application) raiseProtocol(protocol uint32) Outcome {
	if int(protocol) <= a.RecordedProtocol() {
		return Outcome{Verdict: Repeated}
	}
	if protocol >= 10 && a.RecordedProtocol() == 0 {
		a.noteFounding()
	} else if protocol >= 11 {
		a.endEpochs() // they began under the old protocol
	}
	a.batch.SetNumbers(protocolKey, uint64(protocol))
	a.protocol.Store(uint64(protocol))
	if behaviour := step.BehaviourAt[int(protocol)]; behaviour > a.Floor().Behaviour {
		a.layFloor(behaviour)
	}
	return Outcome{Verdict: Recorded}
}
