package wire

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"
)

func TestLargeLeasesGoInPartsThatAddUpToTheMessage(t *testing.T) {
	whole := &LeaderMessage{
		Acknowledgements: []*Acknowledgement{{}}, Aborts: []*LeaseName{{Serial: 1}}, CacheInDoubt: true,
	}
	for _, size := range []int{2 * PartBytes, 1, 2, PartBytes * 2 / 3, PartBytes * 2 / 3} {
		whole.Leases = append(whole.Leases, &Lease{Command: make([]byte, size)})
	}
	parts, sum := whole.Parts(), new(LeaderMessage)
	for i, part := range parts {
		if proto.Merge(sum, part); !part.GetCacheInDoubt() ||
			len(part.GetAcknowledgements()) > 0 != (i == 0) || len(part.GetAborts()) > 0 != (i == len(parts)-1) {
			t.Errorf("part %d has the acknowledgements %v and the aborts %v", i, part.GetAcknowledgements(), part.GetAborts())
		}
	}
	if len(parts) != 3 || !proto.Equal(sum, whole) {
		t.Errorf("%d parts have %d leases", len(parts), len(sum.GetLeases()))
	}
}

func TestAMessageThatCannotBeEncodedIsNoBrokenStream(t *testing.T) {
	var stream pipe
	if err := SendInPieces(&stream, &Origin{Build: "\xff"}); !errors.Is(err, ErrContent) || len(stream) > 0 {
		t.Errorf("sent %d pieces: %v", len(stream), err)
	}
}
