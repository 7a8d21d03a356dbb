package state

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Quarantine returns the rules that came before a ledger index. Until the state is
// loaded again, the same rules give the same pointer.
func (s *State) Quarantine(before uint64) *step.Quarantine { return s.quarantine.Load().Before(before) }

// Rules returns the rules of quarantine, oldest first.
func (s *State) Rules() []*wire.QuarantineRule {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return oldestFirst(s.rules)
}

// Rule returns the rule that has a key, or nil.
func (s *State) Rule(key string) *wire.QuarantineRule {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.rules[key]
}

func oldestFirst(tables ...map[string]*wire.QuarantineRule) (rules []*wire.QuarantineRule) {
	for _, table := range tables {
		rules = slices.AppendSeq(rules, maps.Values(table))
	}
	slices.SortFunc(rules, func(a, b *wire.QuarantineRule) int { return cmp.Compare(a.GetIndex(), b.GetIndex()) })
	return rules
}

func (s *State) loadRules() error {
	var lapses map[string]*wire.QuarantineRule
	err := errors.Join(loadTable(s.disk, disk.PrefixQuarantine, &s.rules), loadTable(s.disk, disk.PrefixLapse, &lapses))
	var quarantine *step.Quarantine
	for _, rule := range oldestFirst(s.rules, lapses) {
		if s.rules[rule.GetKey()] == rule {
			quarantine = quarantine.With(wire.ToRule(rule))
		} else if rule.GetFloor() > 0 {
			quarantine = quarantine.WithFloor(step.Floor{Behaviour: int(rule.GetFloor()), Index: rule.GetIndex()})
		} else {
			quarantine = quarantine.WithLapse(rule.GetIndex(), wire.ToDigests(rule.GetSteps()))
		}
	}
	s.quarantine.Store(quarantine)
	return err
}

func (a *application) addRule(rule *wire.QuarantineRule) Outcome {
	if a.rules[rule.GetKey()] != nil {
		return Outcome{Verdict: Repeated}
	}
	rule = proto.CloneOf(rule)
	rule.Index = a.facts
	a.quarantine.Store(a.quarantine.Load().With(wire.ToRule(rule)))
	return put(a, disk.PrefixQuarantine, a.rules, rule.GetKey(), rule)
}
