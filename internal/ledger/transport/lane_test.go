package transport

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/ledger/group"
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

// A follower has two peers. At most, each sends it a heartbeat and a standing ten times a second, and acknowledges as many.
func TestIdleTrafficLeavesRoomOnALinkOf32KilobitsASecond(t *testing.T) {
	const linkBytes, seconds, peers = 4000, 10, 2
	const packetBytes, acknowledgementBytes = 66 + 22 + 14, 66 // Ethernet to TCP; TLS; HTTP/2 and gRPC
	const term = 5 << 32
	heartbeat, err := proto.Marshal(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(1)), To: new(uint64(2)), Term: new(uint64(term))})
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		l, stream := &lane{prompt: true, queue: make(chan *wire.LedgerMessage, queuedMessages)}, make(chan *wire.LedgerMessage, queuedMessages)
		received, last, ended := 0, time.Now(), make(chan struct{})
		go func() {
			defer close(ended)
			New(Config{}).feed(ctx, l, func() time.Duration { return 2 * time.Second }, func(message *wire.LedgerMessage) error {
				if pause := time.Since(last); pause > group.Silence.Duration()/2 {
					t.Errorf("the lane was silent for %v", pause)
				}
				received, last = received+peers*(packetBytes+proto.Size(message)+acknowledgementBytes), time.Now()
				stream <- message
				return nil
			})
		}()
		members := &wire.MemberList{Revision: 1}
		for range 10 * seconds {
			standing := &wire.PeerStanding{Incarnation: 1 << 63, Question: 1 << 62, Answer: 1 << 61, Term: term, Members: members, Leads: true}
			l.send(&wire.LedgerMessage{Kind: &wire.LedgerMessage_Raft{Raft: heartbeat}, Ledger: term})
			l.send(&wire.LedgerMessage{Kind: &wire.LedgerMessage_Standing{Standing: standing}, Ledger: term})
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(time.Second)
		cancel()
		if <-ended; received > linkBytes*seconds/2 {
			t.Errorf("an idle follower receives %d bytes a second", received/seconds)
		}
		receiver := unpackerOf(stream)
		for i := range 2 * 10 * seconds {
			if message, err := receiver.next(); err != nil || (message.GetStanding() != nil) != (i%2 == 1) || (message.GetStanding().GetMembers() != nil) != (i == 1) {
				t.Fatalf("message %d is %v: %v", i, message, err)
			}
		}
	})
}
