package state

import (
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// An entry outlasts its log, and never changes. So beside it lies the log of the last rerun that agreed but printed
// something else. That has the latest stamp, so it is kept at least as long as the one before.

func laterLogKey(buffer []byte, id *step.ID) []byte {
	return append(append(buffer[:0], disk.PrefixLaterLog), id[:]...)
}

func (a *application) noteLaterLog(entry, rerun *step.Entry) {
	if entry.Log.Size > 0 && rerun.Log.Size > 0 && rerun.Log != entry.Log {
		a.write(laterLogKey(nil, &entry.ID), wire.FromRef(rerun.Log))
	}
}

// LaterLogs returns, for each entry's id, the log to use if the entry's own is gone, or zero.
func (s *State) LaterLogs(ids []step.ID) ([]content.Ref, error) {
	logs, order := make([]content.Ref, len(ids)), ascending(ids)
	var key []byte
	return logs, s.disk.Find(len(order), func(i int) []byte {
		key = laterLogKey(key, &ids[order[i]])
		return key
	}, func(i int, value []byte) error {
		log, err := decodeRecord[wire.Ref](s.disk, value)
		logs[order[i]] = wire.ToRef(log)
		return err
	})
}
