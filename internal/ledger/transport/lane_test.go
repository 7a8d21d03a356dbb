package transport

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/wire"
)

func TestAListOfMembersCrossesAStreamOnce(t *testing.T) {
	first, second := &wire.MemberList{Revision: 1}, &wire.MemberList{Revision: 2}
	var sender, receiver lastList
	crossed := 0
	for i, members := range []*wire.MemberList{first, first, first, second, second} {
		standing := &wire.PeerStanding{Members: members}
		if sender.omit(standing); standing.GetMembers() != nil {
			crossed++
		}
		standing = proto.CloneOf(standing)
		if receiver.restore(standing); !proto.Equal(standing.GetMembers(), members) {
			t.Errorf("standing %d arrived with %v", i, standing.GetMembers())
		}
	}
	if crossed != 2 {
		t.Errorf("%d lists crossed", crossed)
	}
}
