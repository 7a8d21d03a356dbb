package trust

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// The bounds and the usual value of a credential's lifetime. An authority lasts for the longest.
const (
	MinLifetime     = 3 * time.Second
	DefaultLifetime = 365 * 24 * time.Hour
	MaxLifetime     = 30 * DefaultLifetime
)

// The longest that a token can be used. A group's lies in a template from which machines are started.
const (
	MaxTokenLifetime      = 30 * 24 * time.Hour
	MaxGroupTokenLifetime = DefaultLifetime
)

// An Authority issues a cluster's credentials. Certificate and Key are PEM text, and Key
// is the cluster's deepest secret.
type Authority struct {
	Certificate string `json:"certificate"`
	Key         string `json:"key"`
	// Lifetime is that of its credentials, such as "8760h". Empty means MaxLifetime.
	Lifetime string `json:"lifetime,omitempty"`
}

// NewAuthority makes the authority of a new cluster.
func NewAuthority() (*Authority, error) {
	key, now := NewKey(), time.Now()
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "Quarry authority " + rand.Text()},
		NotBefore:             now.Add(-backdating),
		NotAfter:              now.Add(MaxLifetime),
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
		KeyUsage:              x509.KeyUsageCertSign,
	}
	signed, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), ed25519.PrivateKey(key))
	if err != nil {
		return nil, err
	}
	return &Authority{Certificate: pemText(certificateBlock, signed), Key: key.text()}, nil
}

// A Grant is what a certificate says of its holder.
type Grant struct {
	Identity
	// Generation is that of the name when the holder first had a credential: see Revocations.
	Generation uint64
	// InvitedAs is the role that a holder of RoleInvited may take.
	InvitedAs Role
	// Group is that whose token the holder joined with, if any. Generation is then the group's.
	Group Group
}

// GrantOf returns what a certificate says. It verifies nothing.
func GrantOf(certificate *x509.Certificate) Grant {
	generation, _ := strconv.ParseUint(certificate.Subject.SerialNumber, 10, 64) // the first has no number
	grant := Grant{Identity: IdentityOf(certificate), Generation: generation}
	if roles := certificate.Subject.Organization; len(roles) == 1 {
		grant.InvitedAs = Role(roles[0])
	}
	if groups := certificate.Subject.Province; len(groups) == 1 {
		grant.Group = Group(groups[0])
	}
	return grant
}

// Validate reports why the authority cannot sign.
func (a *Authority) Validate() error {
	_, _, err := a.parse()
	return err
}

func (a *Authority) parse() (issuer tls.Certificate, lifetime time.Duration, err error) {
	if issuer, err = tls.X509KeyPair([]byte(a.Certificate), []byte(a.Key)); err != nil {
		return issuer, 0, fmt.Errorf("the authority is damaged: %w", err)
	}
	if a.Lifetime == "" {
		return issuer, MaxLifetime, nil
	}
	if lifetime, err = time.ParseDuration(a.Lifetime); err != nil || lifetime < MinLifetime || lifetime > MaxLifetime {
		return issuer, 0, fmt.Errorf("the lifetime %q is not a time from %v to 30 years, such as 8760h", a.Lifetime, MinLifetime)
	}
	return issuer, lifetime, nil
}

// Issue makes a credential, with a new key, for an identity whose name was never revoked.
func (a *Authority) Issue(identity Identity) (Credential, error) {
	return a.IssueGrant(Grant{Identity: identity})
}

// IssueGrant makes a credential with a new key.
func (a *Authority) IssueGrant(grant Grant) (Credential, error) {
	key := NewKey()
	certificate, err := a.Sign(grant, key.Public(), DatedAt(time.Now()))
	if err != nil {
		return Credential{}, err
	}
	return key.Credential(a.Certificate, certificate), nil
}

// Sign returns a certificate, in DER, for someone else's key.
func (a *Authority) Sign(grant Grant, key ed25519.PublicKey, dates Dates) ([]byte, error) {
	if err := grant.Validate(); err != nil {
		return nil, err
	}
	issuer, lifetime, err := a.parse()
	if err != nil {
		return nil, err
	}
	return sign(issuer, grant, key, Terms{Dates: dates, Lifetime: lifetime})
}

// Terms are those on which a token is good.
type Terms struct {
	Dates
	Lifetime time.Duration
	// Moment says when the token was issued, in the ledger's own words.
	Moment string
}

// MomentOf returns that of a token's Terms. Those of release 0.8 have none.
func MomentOf(token *x509.Certificate) string { return strings.Join(token.Subject.StreetAddress, "") }

// Invite returns a certificate that is good only for asking for the credential that grant describes.
func (a *Authority) Invite(grant Grant, key ed25519.PublicKey, terms Terms) ([]byte, error) {
	if err := grant.ValidateInvited(); err != nil {
		return nil, err
	}
	issuer, _, err := a.parse()
	if err != nil {
		return nil, err
	}
	grant.Role, grant.InvitedAs = RoleInvited, grant.Role
	return sign(issuer, grant, key, terms)
}

func sign(issuer tls.Certificate, grant Grant, key ed25519.PublicKey, terms Terms) ([]byte, error) {
	if len(key) != ed25519.PublicKeySize {
		return nil, errors.New("the public key is not an Ed25519 key")
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: grant.Name, OrganizationalUnit: []string{string(grant.Role)}},
		NotBefore:   terms.Issued.Add(-backdating),
		NotAfter:    terms.Issued.Add(terms.Lifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if grant.Generation > 0 {
		template.Subject.SerialNumber = strconv.FormatUint(grant.Generation, 10)
	}
	if !terms.Passed.Equal(terms.Issued) {
		template.Subject.Locality = formatTime(terms.Passed)
	}
	if !terms.Counted.IsZero() {
		template.Subject.PostalCode = formatTime(terms.Counted)
	}
	if terms.Moment != "" {
		template.Subject.StreetAddress = []string{terms.Moment}
	}
	if grant.InvitedAs != "" {
		template.Subject.Organization = []string{string(grant.InvitedAs)}
	}
	if grant.Group != "" {
		template.Subject.Province = []string{string(grant.Group)}
	}
	if grant.Role.Serves() || grant.Role == RoleGateway { // which may be a site's cache
		template.DNSNames = []string{grant.hostName()}
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	return x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key, issuer.PrivateKey)
}

// A Key is the private half of a credential.
type Key ed25519.PrivateKey

// NewKey makes a key.
func NewKey() Key {
	_, private, _ := ed25519.GenerateKey(nil) // the system's randomness cannot fail
	return Key(private)
}

// Public returns the half that an authority signs.
func (k Key) Public() ed25519.PublicKey {
	public, _ := ed25519.PrivateKey(k).Public().(ed25519.PublicKey)
	return public
}

// Credential joins the key to its certificate, which is in DER.
func (k Key) Credential(authority string, certificate []byte) Credential {
	return Credential{Authority: authority, Certificate: pemText(certificateBlock, certificate), Key: k.text()}
}

func (k Key) text() string {
	der, _ := x509.MarshalPKCS8PrivateKey(ed25519.PrivateKey(k)) // it fails only for other types of key
	return pemText("PRIVATE KEY", der)
}

const certificateBlock = "CERTIFICATE"

func pemText(kind string, der []byte) string {
	return string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
}
