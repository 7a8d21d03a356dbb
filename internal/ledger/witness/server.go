// Package witness is the ledger's memory outside the schedulers: a term and a
// log position, kept by a cache node. Neither ever goes back, and a position is
// taken only from the latest term. A scheduler that may have started from an
// old disk learns here how far the log had come.
package witness

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/trust"
	"github.com/quarrylabs/quarry/internal/wire"
)

// The file has two slots, written in turn, so that a torn write spoils only the newer.
// They are overwritten in place, which works on a full disk.
const (
	formatVersion = 1
	slotSpacing   = 4096
	recordBytes   = 4 * 8
	slotBytes     = recordBytes + crc32.Size
)

// Policy lets schedulers call the witness.
var Policy = rpc.Policy{wire.Witness_Attest_FullMethodName: {trust.RoleScheduler}}

type record struct {
	Version  uint64
	Term     uint64
	Position raftlog.Position
}

// merge returns the record after it is told a term and a position.
func (r record) merge(term uint64, position raftlog.Position) record {
	if term >= r.Term {
		r.Term, r.Position = term, r.Position.Max(position)
	}
	return r
}

// A Server is one witness.
type Server struct {
	wire.UnimplementedWitnessServer

	mu   sync.Mutex
	file vfs.File
	held record
	next int64 // the slot that does not hold the newest record
}

// Open opens or creates the witness in dir. One whose file is damaged starts blank.
func Open(fs vfs.FS, dir string) (*Server, error) {
	if err := disk.MakeDir(fs, dir); err != nil {
		return nil, err
	}
	path := fs.PathJoin(dir, "witness")
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	s := &Server{file: file, held: record{Version: formatVersion}}
	// What was read may be only in the page cache, after a crash of the process.
	if err := errors.Join(s.load(), file.Sync(), disk.SyncDir(fs, dir)); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
	}
	return s, nil
}

func (s *Server) load() error {
	for slot := range int64(2) {
		data := make([]byte, slotBytes)
		if _, err := s.file.ReadAt(data, slot*slotSpacing); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if crc32.ChecksumIEEE(data[:recordBytes]) != binary.BigEndian.Uint32(data[recordBytes:]) {
			continue
		}
		var stored record
		if _, err := binary.Decode(data, binary.BigEndian, &stored); err != nil {
			return err
		}
		if stored.Version != formatVersion {
			return fmt.Errorf("it has format version %d, and this quarry reads only version %d", stored.Version, formatVersion)
		}
		if merged := s.held.merge(stored.Term, stored.Position); merged != s.held {
			s.held, s.next = merged, 1-slot
		}
	}
	return nil
}

// Register serves the witness.
func (s *Server) Register(server *grpc.Server) { wire.RegisterWitnessServer(server, s) }

// Attest implements wire.WitnessServer.
func (s *Server) Attest(_ context.Context, told *wire.Attestation) (*wire.Attestation, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if merged := s.held.merge(told.GetTerm(), raftlog.PositionOf(told.GetPosition())); merged != s.held {
		if err := s.store(merged); err != nil {
			return nil, status.Errorf(codes.Unavailable, "the witness cannot write: %v", err)
		}
	}
	return &wire.Attestation{Term: s.held.Term, Position: s.held.Position.Wire(), Asker: told.GetAsker()}, nil
}

func (s *Server) store(r record) error {
	data, err := binary.Append(nil, binary.BigEndian, r)
	if err != nil {
		return err
	}
	data = binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
	if _, err := s.file.WriteAt(data, s.next*slotSpacing); err != nil {
		return err
	}
	if err := s.file.SyncData(); err != nil {
		return err
	}
	s.held, s.next = r, 1-s.next
	return nil
}

// Close releases the file.
func (s *Server) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.file.Close()
}
