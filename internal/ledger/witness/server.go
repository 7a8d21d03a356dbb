// Package witness is the ledger's memory outside the schedulers: a term, a log
// position and a revision of the list of members, kept by a cache node. None ever goes
// back, and nothing is taken from an earlier term or revision. A scheduler that may have
// started from an old disk learns here how far the log and the list had come.
//
// A witness whose own disk is in doubt still records and repeats what it is told, since that is
// true. But it vouches for nothing until a leader refills it, with a majority's commit behind it.
//
// Terms and positions of different ledgers cannot be compared. A leader of another ledger, whose list
// is no older, replaces the record, and the witness is then in doubt.
package witness

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/ledger/provenance"
	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Dir is where, in its own directory, a cache node keeps its witness.
const Dir = "witness"

// Policy lets schedulers call the witness.
var Policy = rpc.Policy{wire.Witness_Attest_FullMethodName: {trust.RoleScheduler}}

// A Server is one witness.
type Server struct {
	wire.UnimplementedWitnessServer

	// Members, if set, returns the newest list that the node has heard of.
	Members func() cluster.Members

	incarnation uint64 // random, and new at each start

	mu         sync.Mutex
	file       file
	provenance *provenance.Record
	refilled   bool
}

// Open opens or creates the witness in dir. incarnation must differ at each start, and not be 0.
func Open(fs vfs.FS, dir string, machine provenance.Machine, incarnation uint64) (*Server, error) {
	if err := disk.MakeDir(fs, dir); err != nil {
		return nil, err
	}
	path := fs.PathJoin(dir, fileName)
	origin, err := provenance.Open(fs, dir, machine)
	if err == nil && origin.Doubt() == provenance.Foreign {
		origin.Disown()
		err = fs.RemoveAll(path) // what it says of that cluster would mislead this one
	}
	if err != nil {
		return nil, err
	}
	s := &Server{incarnation: incarnation, provenance: origin}
	if s.file.File, err = fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	damaged, err := s.file.load()
	// What was read may be only in the page cache, after a crash of the process.
	if err := errors.Join(err, s.file.Sync(), disk.SyncDir(fs, dir)); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), s.file.Close())
	}
	found := provenance.None
	if damaged {
		found = provenance.Damaged
	} else if s.file.held.position.Index == 0 {
		found = provenance.Empty
	}
	_ = origin.Check(found, s.file.held.position) // a full disk must not stop the node, and write tries again
	origin.Advance(s.file.held.position)
	return s, nil
}

// Register serves the witness.
func (s *Server) Register(server *grpc.Server) { wire.RegisterWitnessServer(server, s) }

// Vouches reports whether the witness's disk is above doubt.
func (s *Server) Vouches() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.provenance.Doubt() == provenance.None
}

// Attest implements wire.WitnessServer.
func (s *Server) Attest(_ context.Context, told *wire.Attestation) (*wire.Attestation, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	previous := s.file.held
	takes := told.GetTerm() >= previous.term
	if previous.ledger.Differs(raftlog.Identity(told.GetLedger())) {
		takes = told.GetPosition().GetIndex() > 0
	}
	if takes && told.GetRevision() >= previous.revision {
		if err := s.write(told); err != nil {
			return nil, status.Errorf(codes.Unavailable, "the witness cannot write: %v", err)
		}
	}
	held := s.file.held
	reply := &wire.Attestation{
		Term: held.term, Position: held.position.Wire(), Revision: held.revision, Previous: previous.position.Wire(), Ledger: uint64(previous.ledger),
		Asker: told.GetAsker(), Incarnation: s.incarnation, Doubted: s.provenance.Doubt() != provenance.None, Refilled: s.refilled,
	}
	if s.Members != nil && held.revision > told.GetRevision() {
		reply.Members = wire.FromMembers(s.Members())
	}
	return reply, nil
}

func (s *Server) write(told *wire.Attestation) error {
	news := record{term: told.GetTerm(), position: raftlog.PositionOf(told.GetPosition()), ledger: raftlog.Identity(told.GetLedger())}
	if told.GetSpread() {
		news.revision = told.GetRevision()
	}
	refills := told.GetRefills() == s.incarnation && !s.refilled
	if s.file.held.ledger.Differs(news.ledger) {
		refills, s.refilled = false, false
		if err := s.provenance.Distrust(provenance.Contradicted); err != nil {
			return err
		}
	}
	if merged := s.file.held.merge(news); merged != s.file.held || refills && !s.file.filled {
		if s.provenance.Doubt() != provenance.None {
			if err := s.provenance.Save(); err != nil { // before the write hides the sign
				return err
			}
		}
		if err := s.file.store(merged); err != nil {
			return err
		}
	}
	if refills {
		if err := s.provenance.Trust(); err != nil {
			return err
		}
		s.refilled = true
	}
	s.provenance.Advance(s.file.held.position)
	return nil
}

// Close releases the file.
func (s *Server) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.file.Close()
}
