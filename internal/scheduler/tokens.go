package scheduler

import (
	"context"
	"crypto/x509"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/ledger"
	"github.com/quarrylabs/quarry/internal/membership/trust"
)

var errOverruledToken = errors.New("this token is from before an overrule, which may have lost the record of its use: " +
	"an admin can issue a new one with 'quarry cluster token'")

var errUntimedToken = errors.New("this token is from before every scheduler's machine was off, " +
	"so nothing tells its age: an admin can issue a new one with 'quarry cluster token'")

// dates returns those of a token, or of a newcomer's credential.
func (s *scheduler) dates() trust.Dates {
	_, now := s.ledger.TimeOfDay()
	return s.config.Credential.DatesAt(now)
}

// checkToken returns, as a status, that a token's time is over.
func (t *term) checkToken(ctx context.Context, token *x509.Certificate) (err error) {
	age := ledger.Age{Whole: true}
	if moment := trust.MomentOf(token); moment != "" {
		if age, err = t.ledger.Since(ctx, moment); err != nil {
			return err
		}
	}
	now, _ := t.ledger.TimeOfDay()
	if err := judgeToken(token, age, now); err != nil {
		return status.Error(codes.PermissionDenied, err.Error())
	}
	return nil
}

// judgeToken goes by the ledger's stopwatch. If that has stood still since the issue, only clocks could tell for how
// long, and they may be wrong. A token is then void, unless a scaling group needs it to come back: that goes by its date.
func judgeToken(token *x509.Certificate, age ledger.Age, now time.Time) error {
	grant := trust.GrantOf(token)
	switch reusable := (trust.Identity{Name: grant.Name, Role: grant.InvitedAs}).AsGroup() != ""; {
	case !age.Whole && !reusable:
		return errOverruledToken
	case !age.Exact && !reusable:
		return errUntimedToken
	case age.AtLeast > trust.ValidityOf(token).Lifetime():
		return trust.Expired(token)
	case age.Exact && age.AtLeast+time.Second < trust.ValidityOf(token).Lifetime(): // its date is rounded down
		return nil
	}
	return trust.CheckExpiry(token, now)
}
