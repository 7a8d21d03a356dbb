package failover

import (
	"context"
	"fmt"
	"slices"

	"github.com/quarrylabs/quarry/internal/membership/trust"
)

// Credential returns the link's own, for calls to cache nodes and to a site's cache.
// Under it, none is called that the schedulers have removed or revoked, and so none before one has spoken.
func (l *Link) Credential() trust.Credential { return l.credential.Vetting(l.vet) }

func (l *Link) vet(ctx context.Context, server trust.Grant) error {
	select {
	case <-l.uninformed.Done():
	case <-ctx.Done():
		return ctx.Err()
	}
	if server.Role.Serves() && slices.Contains(l.roster.Members().Retired, server.Name) { // as it is before a revocation
		return fmt.Errorf("%s was removed from the cluster", server.Identity)
	}
	return l.look().revoked.Check(server)
}

// noteWord follows each report.
func (l *Link) noteWord(news report) {
	l.view.revoked, _ = l.view.revoked.Merged(news.standing.GetRevoked())
	if news.err == nil {
		l.inform()
	}
}
