package order

import (
	"cmp"
	"slices"

	"github.com/quarrylabs/quarry/internal/wire"
)

var orders = []string{
	wire.Scheduler_Submit_FullMethodName, wire.Scheduler_Cancel_FullMethodName,
	wire.Pinning_AddPin_FullMethodName, wire.Pinning_RemovePin_FullMethodName,
	wire.Changes_Change_FullMethodName, wire.Remedies_Quarantine_FullMethodName,
	wire.Credentials_Join_FullMethodName, wire.Credentials_Revoke_FullMethodName,
}

// IsOrder reports whether a late call of a method could do harm.
func IsOrder(fullMethod string) bool { return slices.Contains(orders, fullMethod) }

// A Subject is what an order is about. Orders about one subject can undo each other.
// The zero value is for an order that can undo none.
type Subject struct{ kind, owner, name string }

// SubjectOf returns the subject of an order's request.
func SubjectOf(request any, caller string) Subject {
	switch request := request.(type) {
	case *wire.SubmitRequest:
		if asked := request.GetRequest(); len(asked.GetSupersede()) > 0 {
			return Subject{"group", cmp.Or(string(asked.GetUser()), caller), string(asked.GetSupersede())}
		}
	case *wire.Pin:
		return Subject{kind: "pin", name: string(request.GetName())}
	case *wire.RevokeRequest:
		return Subject{kind: "credentials", name: request.GetName()}
	case *wire.ChangeRequest:
		if request.GetName() == "" || request.GetAction() == wire.ChangeRequest_ACTION_SET_ZONES { // which has many nodes
			return Subject{kind: "setting", name: request.GetAction().String()}
		}
		return Subject{kind: "node", name: request.GetName()}
	}
	return Subject{}
}
