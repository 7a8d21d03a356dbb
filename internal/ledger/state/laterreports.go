package state

import (
	"encoding/binary"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// An entry outlasts its reports, and never changes. So beside it lie those of each rerun that agreed.
// None replaces an earlier one, which a pinned build may have reported.

// laterReportsKey sorts an entry's rows from the newest to the oldest.
func laterReportsKey(buffer []byte, id *step.ID, index uint64) []byte {
	return binary.BigEndian.AppendUint64(append(append(buffer[:0], disk.PrefixLaterReports), id[:]...), ^index)
}

func (a *application) noteLaterReports(entry, rerun *step.Entry) {
	if rerun.Reports != entry.Reports {
		a.write(laterReportsKey(nil, &entry.ID, a.facts), wire.FromRef(rerun.Reports))
	}
}

// LaterReports returns, for each entry's id, the reports of its last rerun up to a ledger index, or zero.
func (s *State) LaterReports(ids []step.ID, until uint64) ([]content.Ref, error) {
	reports, order := make([]content.Ref, len(ids)), ascending(ids)
	var key []byte
	return reports, s.disk.FindRuns(len(order), 1+len(step.ID{}), 1, func(i int) []byte {
		key = laterReportsKey(key, &ids[order[i]], until)
		return key
	}, func(i int, value []byte) error {
		ref, err := decodeRecord[wire.Ref](s.disk, value)
		reports[order[i]] = wire.ToRef(ref)
		return err
	})
}
