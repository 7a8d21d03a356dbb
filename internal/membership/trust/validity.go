package trust

import (
	"cmp"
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

// proofIn returns what a certificate proves. A token proves nothing.
func proofIn(certificate *x509.Certificate) Proof {
	if IdentityOf(certificate).Role == RoleInvited {
		return Proof{}
	}
	passed := cmp.Or(parseTime(certificate.Subject.Locality), ValidityOf(certificate).Issued)
	return Proof{Passed: passed, Counted: countedAtIssue(certificate)}
}

// countedAtIssue is zero if no scheduler has stated it. Release 0.8 counted nothing, so the count goes on from the
// time that it gave a node as proven.
func countedAtIssue(certificate *x509.Certificate) time.Time {
	return cmp.Or(parseTime(certificate.Subject.PostalCode), parseTime(certificate.Subject.Locality))
}

// countedEnd returns the counted time by which a certificate's lifetime has passed.
func countedEnd(certificate *x509.Certificate) time.Time {
	validity := ValidityOf(certificate)
	return cmp.Or(countedAtIssue(certificate), validity.Issued).Add(validity.Lifetime())
}

func formatTime(t time.Time) []string { return []string{strconv.FormatInt(t.Unix(), 10)} }

// parseTime returns zero if a subject lacks the attribute.
func parseTime(attribute []string) time.Time {
	if len(attribute) != 1 {
		return time.Time{}
	}
	seconds, _ := strconv.ParseInt(attribute[0], 10, 64) // 0 proves nothing
	return time.Unix(seconds, 0)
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
	return Expired(certificate)
}

// Expired returns the error for a certificate that has expired.
func Expired(certificate *x509.Certificate) error {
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
