package trust

import (
	"crypto/x509"
	"fmt"
	"strconv"
	"time"
)

// backdating is how long before its issue a certificate starts. Only other programs, such as browsers, heed that start.
const backdating = 48 * time.Hour

// A Validity is a certificate's time of life.
type Validity struct{ Issued, Expires time.Time }

// ValidityOf returns a certificate's time of life.
func ValidityOf(certificate *x509.Certificate) Validity {
	return Validity{Issued: certificate.NotBefore.Add(backdating), Expires: certificate.NotAfter}
}

// passedBy returns the time that a certificate proves to have passed. A token proves none.
func passedBy(certificate *x509.Certificate) time.Time {
	if IdentityOf(certificate).Role == RoleInvited {
		return time.Time{}
	}
	if stated := certificate.Subject.Locality; len(stated) == 1 {
		seconds, _ := strconv.ParseInt(stated[0], 10, 64) // 0 proves nothing
		return time.Unix(seconds, 0)
	}
	return ValidityOf(certificate).Issued
}

// Lifetime returns the time from issue to expiry.
func (v Validity) Lifetime() time.Duration { return v.Expires.Sub(v.Issued) }

// Due returns when the certificate should be renewed: a third into its life.
func (v Validity) Due() time.Time { return v.Issued.Add(v.Lifetime() / 3) }

// CheckExpiry returns an error, with the remedy, if a certificate has expired by a time.
func CheckExpiry(certificate *x509.Certificate, now time.Time) error {
	if !now.After(certificate.NotAfter) {
		return nil
	}
	grant := GrantOf(certificate)
	return fmt.Errorf("%s expired at %s: %s", grant.describe(), certificate.NotAfter.Format(time.RFC3339), remedy)
}

func (g Grant) describe() string {
	if g.Role == RoleInvited {
		return fmt.Sprintf("the token for %s", Identity{g.Name, g.InvitedAs})
	}
	return fmt.Sprintf("the credential of %s", g.Identity)
}

const remedy = "an admin can issue a new one with 'quarry cluster token'"
