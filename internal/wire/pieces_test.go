package wire

import (
	"io"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/content"
)

type pipe []*Piece

func (p *pipe) Send(piece *Piece) error {
	*p = append(*p, piece)
	return nil
}

func (p *pipe) Recv() (piece *Piece, err error) {
	if len(*p) == 0 {
		return nil, io.EOF
	}
	piece, *p = (*p)[0], (*p)[1:]
	return piece, nil
}

func TestAMessageOfAnySizeArrivesWithSignsOfLife(t *testing.T) {
	var stream pipe
	for _, size := range []int{0, 1, pieceBytes - 4, pieceBytes - 3, pieceBytes, 10 * pieceBytes} {
		sent, got, signs := &Lease{Command: make([]byte, size)}, &Lease{}, 0
		if err := SendInPieces(&stream, sent); err != nil {
			t.Fatal(err)
		}
		if err := ReceivePieces(&stream, got, func() { signs++ }); err != nil || !proto.Equal(got, sent) || signs < size/pieceBytes || len(stream) > 0 {
			t.Errorf("%d bytes: got %d after %d signs, with %d pieces left: %v", size, len(got.GetCommand()), signs, len(stream), err)
		}
	}
}

func TestAListHoldsALinksTargetOnce(t *testing.T) {
	mounts := slices.Repeat([]content.Mount{{Path: "link", Node: content.Link(strings.Repeat("x", 4000))}}, 2)
	if nodes := FromMounts(mounts); &nodes[0].Target[0] != &nodes[1].Target[0] || !slices.Equal(ToMounts(nodes), mounts) {
		t.Error("the target was copied, or changed")
	}
}
