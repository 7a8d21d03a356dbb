package witness

import (
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/ledger/ledgertest"
	"github.com/quarrylabs/quarry/internal/ledger/provenance"
	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	dir         = "/cache/witness"
	incarnation = 7
)

func at(term, entryTerm, index uint64) record {
	return record{term: term, position: raftlog.Position{Term: entryTerm, Index: index}}
}

func (r record) under(revision uint64) record {
	r.revision = revision
	return r
}

func open(t *testing.T, fs vfs.FS) *Server { return openOn(t, fs, new(ledgertest.Machine)) }

func openOn(t *testing.T, fs vfs.FS, machine provenance.Machine) *Server {
	s, err := Open(fs, dir, machine, incarnation)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func tell(t *testing.T, s *Server, told record) record { return refill(t, s, told, 0) }

func refill(t *testing.T, s *Server, told record, refills uint64) record {
	reply, err := s.Attest(t.Context(), &wire.Attestation{
		Term: told.term, Position: told.position.Wire(), Revision: told.revision, Spread: true, Refills: refills,
	})
	if err != nil {
		t.Fatal(err)
	}
	return record{reply.GetTerm(), raftlog.PositionOf(reply.GetPosition()), reply.GetRevision(), 0}
}

func overwrite(t *testing.T, s *Server, offset int64, data []byte) {
	if _, err := s.file.WriteAt(data, offset); err != nil {
		t.Fatal(err)
	}
}

func TestNothingGoesBackThroughPowerLosses(t *testing.T) {
	fs := vfs.NewCrashableMem()
	for _, turn := range []struct{ told, want record }{
		{at(0, 0, 0), at(0, 0, 0)},
		{at(2, 2, 10), at(2, 2, 10)},
		{at(2, 2, 9), at(2, 2, 10)},
		{at(1, 1, 99), at(2, 2, 10)},
		{at(5, 0, 0), at(5, 2, 10)},
		{at(2, 2, 11), at(5, 2, 10)},
		{at(6, 6, 3), at(6, 6, 3)},
		{at(0, 0, 0), at(6, 6, 3)},
		{at(5, 5, 9).under(2), at(6, 6, 3)},
		{at(6, 6, 3).under(2), at(6, 6, 3).under(2)},
		{at(9, 9, 9).under(1), at(6, 6, 3).under(2)},
		{at(7, 7, 4).under(3), at(7, 7, 4).under(3)},
		{at(0, 0, 0), at(7, 7, 4).under(3)},
	} {
		if got := tell(t, open(t, fs), turn.told); got != turn.want {
			t.Errorf("told %v, it holds %v; want %v", turn.told, got, turn.want)
		}
		fs = fs.CrashClone(vfs.CrashCloneCfg{})
	}
}

func TestOnlyARefillOfThisStartEndsTheDoubt(t *testing.T) {
	fs := vfs.NewCrashableMem()
	for _, turn := range []struct {
		told    record
		refills uint64
		vouches bool
	}{
		{at(2, 2, 10), 0, false},
		{at(2, 2, 11), incarnation + 1, false},
		{at(1, 1, 12), incarnation, false},
		{at(2, 2, 11), incarnation, true},
		{at(0, 0, 0), 0, true},
	} {
		refill(t, open(t, fs), turn.told, turn.refills)
		if fs = fs.CrashClone(vfs.CrashCloneCfg{}); open(t, fs).Vouches() != turn.vouches {
			t.Errorf("after %+v it is the other way round", turn)
		}
	}
}

func TestSignsOfForgettingAreRemembered(t *testing.T) {
	for name, spoil := range map[string]func(*Server, *ledgertest.Machine){
		"a torn slot": func(s *Server, _ *ledgertest.Machine) { overwrite(t, s, (1-s.file.next)*slotSpacing+20, []byte{0xff}) },
		"a zeroed slot": func(s *Server, _ *ledgertest.Machine) {
			overwrite(t, s, (1-s.file.next)*slotSpacing, make([]byte, slotBytes))
		},
		"a copy": func(_ *Server, machine *ledgertest.Machine) { machine.CopyFiles() },
		"a later record": func(_ *Server, machine *ledgertest.Machine) {
			machine.Remember(raftlog.Position{Term: 1, Index: 3})
		},
	} {
		fs, machine := vfs.NewMem(), new(ledgertest.Machine)
		s := openOn(t, fs, machine)
		refill(t, s, at(1, 1, 1), incarnation)
		tell(t, s, at(1, 1, 2))
		spoil(s, machine)
		if got := tell(t, openOn(t, fs, machine), record{}); got.position.Index == 0 {
			t.Errorf("after %s it holds nothing", name)
		}
		tell(t, openOn(t, fs, machine), at(1, 1, 4))
		if machine.Reboot(); openOn(t, fs, machine).Vouches() {
			t.Errorf("it vouches after %s", name)
		}
	}
}

func TestRecordOfAnotherClusterIsDropped(t *testing.T) {
	fs := vfs.NewMem()
	refill(t, open(t, fs), at(9, 9, 9).under(9), incarnation)
	if s := openOn(t, fs, &ledgertest.Machine{Authority: "another"}); s.Vouches() || tell(t, s, record{}) != (record{}) {
		t.Error("it speaks for the other cluster")
	}
}

func TestFilesOfEarlierVersionsVouch(t *testing.T) {
	for want, data := range map[record][]byte{
		at(7, 6, 5):          at(7, 6, 5).encode(1)[:headBytes+4],
		at(7, 6, 5).under(4): at(7, 6, 5).under(4).encode(2)[:revisionBytes+4],
	} {
		fs := vfs.NewMem()
		overwrite(t, open(t, fs), 0, data)
		if err := fs.Remove(dir + "/" + provenance.File); err != nil {
			t.Fatal(err)
		}
		if got := tell(t, open(t, fs), record{}); got != want || !open(t, fs).Vouches() {
			t.Errorf("it holds %v, not %v, or does not vouch", got, want)
		}
		if tell(t, open(t, fs), at(8, 8, 8).under(4)); !open(t, fs).Vouches() {
			t.Error("it does not vouch after a write")
		}
	}
}

func TestUnknownVersionIsRefused(t *testing.T) {
	fs := vfs.NewMem()
	overwrite(t, open(t, fs), 0, record{}.encode(formatVersion+1))
	if _, err := Open(fs, dir, new(ledgertest.Machine), incarnation); err == nil || !strings.Contains(err.Error(), "format version 5") {
		t.Errorf("got %v", err)
	}
}

func TestOnlyALeaderWhoseListIsNoOlderReplacesAnotherLedgersRecord(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, fs)
	attest := func(ledger, term, index, revision uint64) uint64 {
		reply, err := s.Attest(t.Context(), &wire.Attestation{
			Ledger: ledger, Term: term, Position: &wire.LogPosition{Term: term, Index: index}, Revision: revision, Spread: true, Refills: incarnation,
		})
		if err != nil {
			t.Fatal(err)
		}
		return reply.GetLedger()
	}
	attest(70, 70, 9, 1)
	attest(90, 90, 9, 0)
	attest(90, 90, 0, 1) // a fence
	if s = open(t, fs); tell(t, s, record{}) != at(70, 70, 9).under(1) || !s.Vouches() {
		t.Error("the record gave way")
	}
	if held := attest(30, 30, 2, 1); held != 70 {
		t.Errorf("it says that it held ledger %d", held)
	}
	if s = open(t, fs); tell(t, s, record{}) != at(30, 30, 2).under(1) || s.Vouches() {
		t.Error("the record was not replaced, or is not in doubt")
	}
}

func TestNoDamageToTheFileMakesAWitnessVouchForLess(t *testing.T) {
	image, newest := vfs.NewCrashableMem(), at(2, 2, 9)
	s := open(t, image)
	refill(t, s, at(2, 2, 5), incarnation)
	tell(t, s, newest)
	sound := make([]byte, slotSpacing+slotBytes)
	if _, err := s.file.ReadAt(sound, 0); err != nil {
		t.Fatal(err)
	}
	check := func(how string, place int, data []byte) {
		fs := image.CrashClone(vfs.CrashCloneCfg{})
		if err := disk.WriteFile(fs, fs.PathJoin(dir, fileName), func(string) ([]byte, error) { return data, nil }); err != nil {
			t.Fatal(err)
		}
		if s := open(t, fs); s.Vouches() && s.file.held != newest {
			t.Errorf("%s at %d, it vouches for %+v", how, place, s.file.held)
		}
	}
	for offset := range slotBytes {
		for _, place := range []int{offset, slotSpacing + offset} {
			for bit := range 8 {
				flipped := slices.Clone(sound)
				flipped[place] ^= 1 << bit
				check("flipped", place, flipped)
			}
			zeroed := slices.Clone(sound)
			clear(zeroed[place : place-offset+slotBytes])
			check("zeroed", place, zeroed)
			check("cut", place, slices.Clone(sound[:place]))
		}
	}
}
