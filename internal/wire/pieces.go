package wire

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// PacketBytes fill a packet of any usual size. A link may drop only such packets.
const PacketBytes = 9000

const (
	// pieceBytes take half a second on a link of 256 kbit/s.
	pieceBytes = 16 << 10
	// maxJoinedBytes is beyond all that a sender puts in one message.
	maxJoinedBytes = 1 << 30
)

// ErrContent is the error of a message that no stream can carry, so that another try is of no use.
var ErrContent = errors.New("a message between nodes cannot be encoded")

// SendInPieces sends a message of any size that ReceivePieces takes. On an ErrContent it logs, and sends nothing.
func SendInPieces(stream interface{ Send(*Piece) error }, message proto.Message) error {
	data, err := proto.Marshal(message)
	if err == nil && len(data) > maxJoinedBytes {
		err = errTooLarge
	}
	if err != nil {
		slog.Error(ErrContent.Error(), "kind", proto.MessageName(message), "error", err)
		return fmt.Errorf("%w: %w", ErrContent, err)
	}
	for ; err == nil && len(data) > pieceBytes; data = data[pieceBytes:] {
		err = stream.Send(&Piece{Data: data[:pieceBytes]})
	}
	if err != nil {
		return err
	}
	return stream.Send(&Piece{Data: data, Last: true})
}

// ReceivePieces fills message from what SendInPieces sent. It calls underWay after each piece but the last.
func ReceivePieces(stream interface{ Recv() (*Piece, error) }, message proto.Message, underWay func()) error {
	var pieces [][]byte
	for size := 0; size <= maxJoinedBytes; underWay() {
		piece, err := stream.Recv()
		if err != nil {
			return err
		}
		if piece.GetLast() && pieces == nil {
			return proto.Unmarshal(piece.GetData(), message)
		}
		if pieces, size = append(pieces, piece.GetData()), size+len(piece.GetData()); piece.GetLast() {
			return proto.Unmarshal(slices.Concat(pieces...), message)
		}
	}
	return errTooLarge
}

var errTooLarge = fmt.Errorf("a message has more than %d MiB", maxJoinedBytes>>20)

// PartBytes is about the size from which a batch of steps is sent as several messages. A step may be larger, and then
// goes alone. Each end holds several copies of the message that is under way.
const PartBytes = 1 << 20

// Parts returns messages that together have the effect of m. Each has leases of PartBytes at most, or a single one.
func (m *LeaderMessage) Parts() (parts []*LeaderMessage) {
	leases, from, bytes := m.GetLeases(), 0, 0
	for i := 0; len(leases) > 1 && i < len(leases); i++ {
		size := proto.Size(leases[i])
		if bytes += size; bytes > PartBytes && i > from {
			parts = append(parts, &LeaderMessage{Leases: leases[from:i:i], CacheInDoubt: m.GetCacheInDoubt()})
			from, bytes = i, size
		}
	}
	if parts == nil {
		return []*LeaderMessage{m}
	}
	// A builder takes acknowledgements before leases, and all else after them.
	last := new(LeaderMessage)
	m.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		last.ProtoReflect().Set(field, value)
		return true
	})
	parts[0].Acknowledgements, last.Acknowledgements, last.Leases = m.GetAcknowledgements(), nil, leases[from:]
	return append(parts, last)
}
