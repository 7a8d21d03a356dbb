package message_test

import (
	"encoding/json"
	"reflect"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/wire"
)

func crosses[M any, W proto.Message](t *testing.T, encode func(*M) W, empty W, decode func(W) *M) {
	t.Helper()
	var want *M
	fill(reflect.ValueOf(&want).Elem(), new(int))
	before, err := json.Marshal(want)
	if after, _ := json.Marshal(decode(sent(t, encode(want), empty))); err != nil || string(before) != string(after) {
		t.Errorf("sent %s\n got %s: %v", before, after, err)
	}
}

func TestEveryFieldReachesACellOnAnotherScheduler(t *testing.T) {
	crosses(t, (*message.Orders).Wire, new(wire.CellOrders), message.ToOrders)
	crosses(t, (*message.Report).Wire, new(wire.CellReport), message.ToReport)
	crosses(t, (*message.Loans).Wire, new(wire.CellLoans), message.ToLoans)
}
