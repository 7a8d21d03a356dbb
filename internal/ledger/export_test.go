package ledger

import "github.com/quarrylabs/quarry/internal/wire"

// Rejoin returns what admins call.
func (l *Ledger) Rejoin() wire.RejoinServer { return rejoinServer{ledger: l} }
