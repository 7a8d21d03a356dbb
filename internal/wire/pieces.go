package wire

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"
)

// PacketBytes fill a packet of any usual size. A link may drop only such packets.
const PacketBytes = 9000

const (
	// pieceBytes take half a second on a link of 256 kbit/s.
	pieceBytes = 16 << 10
	// maxJoinedBytes is beyond all that a sender puts in one message.
	maxJoinedBytes = 1 << 30
)

// SendInPieces sends a message of any size.
func SendInPieces(stream interface{ Send(*Piece) error }, message proto.Message) error {
	data, err := proto.Marshal(message)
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
	return fmt.Errorf("a message has more than %d MiB", maxJoinedBytes>>20)
}
