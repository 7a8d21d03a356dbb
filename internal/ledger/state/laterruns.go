package state

import (
	"encoding/binary"
	"math"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// An entry outlasts its log and its reports, and never changes. So beside it lies each rerun that agreed but left
// others, with its builder and its time. None replaces an earlier one, which a finished build may have reported.

// wholeRunsSince is the first protocol with such rows. Before it, the ledger has only each rerun's reports,
// and the last one's log.
const wholeRunsSince = 9

const runPrefixBytes = 1 + len(step.ID{})

// runKey sorts an entry's rows from the newest to the oldest.
func runKey(prefix byte, id step.ID, index uint64) []byte {
	return binary.BigEndian.AppendUint64(append([]byte{prefix}, id[:]...), ^index)
}

func laterLogKey(id step.ID) []byte { return append([]byte{disk.PrefixLaterLog}, id[:]...) }

func (a *application) noteLaterRun(entry, rerun *step.Entry) {
	otherLog := entry.Log.Size > 0 && rerun.Log.Size > 0 && rerun.Log != entry.Log
	otherReports := rerun.Reports != entry.Reports
	if !a.hasRulesOf(wholeRunsSince) {
		if otherLog {
			a.write(laterLogKey(entry.ID), wire.FromRef(rerun.Log))
		}
		if otherReports {
			a.write(runKey(disk.PrefixLaterReports, entry.ID, a.facts), wire.FromRef(rerun.Reports))
		}
	} else if (otherLog || otherReports) && !entry.Unreproducible {
		run := *rerun
		run.Index, run.Outputs = a.facts, nil // those are the entry's
		a.noteTicks(run.Ticks)
		a.batch.Set(runKey(disk.PrefixLaterRun, entry.ID, a.facts), a.codec.Load().appendEntry(nil, &run, a.batch))
	}
}

// StandIns returns, for each entry, what the last of its reruns in sight has left.
// An unreproducible entry has none, since another run tells of other outputs. But 0.8 gave those too, and a
// finished build from before the first floor keeps what it may have reported.
func (s *State) StandIns(entries []*step.Entry, sight step.Sight) ([]step.StandIn, error) {
	ids, until := make([]step.ID, len(entries)), make([]uint64, len(entries))
	for i, entry := range entries {
		ids[i], until[i] = entry.ID, sight.Until
	}
	var open, without []int
	earlier := sight.Until != math.MaxUint64 && sight.Quarantine.Floor().Index == 0
	for _, place := range ascending(ids) {
		if earlier || !entries[place].Unreproducible {
			open = append(open, place)
		}
	}
	standIns, codec := make([]step.StandIn, len(entries)), s.codec.Load()
	for len(open) > 0 {
		runs := make([]*step.Entry, len(open))
		err := s.disk.FindRuns(len(open), runPrefixBytes, 1, func(i int) []byte {
			return runKey(disk.PrefixLaterRun, ids[open[i]], until[open[i]])
		}, func(i int, value []byte) (err error) {
			runs[i], err = codec.read(ids[open[i]], value)
			return err
		})
		if err != nil {
			return nil, err
		}
		var held []int
		for i, place := range open {
			switch run := runs[i]; {
			case run == nil:
				without = append(without, place)
			case sight.Quarantine.Holds(run):
				held, until[place] = append(held, place), run.Index-1
			default:
				standIns[place] = step.StandIn{Log: run.Log, Reports: run.Reports}
			}
		}
		if err := s.readEarlierStandIns(ids, without, sight.Until, standIns); err != nil {
			return nil, err
		}
		open, without = held, nil
	}
	return standIns, nil
}

// readEarlierStandIns fills in the given places from the rows of protocol 8.
func (s *State) readEarlierStandIns(ids []step.ID, places []int, until uint64, standIns []step.StandIn) error {
	err := s.disk.FindRuns(len(places), runPrefixBytes, 1, func(i int) []byte {
		return runKey(disk.PrefixLaterReports, ids[places[i]], until)
	}, func(i int, value []byte) error {
		ref, err := decodeRecord[wire.Ref](s.disk, value)
		standIns[places[i]].Reports = wire.ToRef(ref)
		return err
	})
	if err != nil {
		return err
	}
	return s.disk.Find(len(places), func(i int) []byte {
		return laterLogKey(ids[places[i]])
	}, func(i int, value []byte) error {
		ref, err := decodeRecord[wire.Ref](s.disk, value)
		standIns[places[i]].Log = wire.ToRef(ref)
		return err
	})
}

// EachLaterRun visits the reruns that may stand in for an entry, in the order of ids. They have no outputs.
func (s *State) EachLaterRun(visit func(*step.Entry) error) error {
	return s.eachRun(disk.PrefixLaterRun, visit)
}
