package state

import (
	"encoding/binary"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/wire"
)

// The ledger keeps the pages of the farm's usage, which package insight/usage writes and reads. It also keeps a list of
// the finished builds that no page counts yet, so that each is counted once, whenever leaders change.

// KeepsUsage reports whether the cluster's protocol has UsageNoted.
func (s *State) KeepsUsage() bool { return s.hasRulesOf(10) }

// EachUsagePage visits the pages in the order of their numbers. A page is valid only during the call.
func (s *State) EachUsagePage(visit func(number uint64, page []byte) error) error {
	return s.eachNumbered(disk.PrefixUsage, visit)
}

// Unsummed returns the ids of the finished builds that no page counts, by their finished indexes.
func (s *State) Unsummed() (map[uint64]string, error) {
	ids := map[uint64]string{}
	return ids, s.eachNumbered(disk.PrefixUnsummed, func(index uint64, id []byte) error {
		ids[index] = string(id)
		return nil
	})
}

func (s *State) eachNumbered(prefix byte, visit func(uint64, []byte) error) error {
	return s.disk.ScanPrefix(
		prefix,
		func(key, value []byte) error { return visit(binary.BigEndian.Uint64(key[1:]), value) },
	)
}

func numbered(prefix byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefix}, number)
}

func (a *application) noteUnsummed(build *wire.Build) {
	if a.KeepsUsage() {
		a.batch.Set(numbered(disk.PrefixUnsummed, build.GetFinishedIndex()), []byte(build.GetId()))
	}
}

func (a *application) noteUsage(fact *wire.UsageNoted) Outcome {
	for number, page := range fact.GetPages() {
		if key := numbered(disk.PrefixUsage, number); len(page) == 0 {
			a.batch.Delete(key)
		} else {
			a.batch.Set(key, page)
		}
	}
	for _, index := range fact.GetSummed() {
		a.batch.Delete(numbered(disk.PrefixUnsummed, index))
	}
	return Outcome{Verdict: Recorded}
}
