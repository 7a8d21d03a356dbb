package trust

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"
)

// ErrInvalidCredential marks a credential that no node would accept: it is
// damaged, or not signed by the authority that it names.
var ErrInvalidCredential = errors.New("invalid credential")

// A Credential is all that one party needs to talk to a cluster, as PEM text.
type Credential struct {
	Authority   string `json:"authority"`
	Certificate string `json:"certificate"`
	Key         string `json:"key"`

	renewable *holder // shared by the copies of what Renewable returns
	vet       *Vet
}

// Identity returns whom the credential names, or the zero Identity if it is
// unreadable. It verifies nothing: Validate does.
func (c Credential) Identity() Identity { return c.Grant().Identity }

// Grant is Identity with the rest of what the certificate says.
func (c Credential) Grant() Grant {
	certificate, err := parseCertificate(c.Certificate)
	if err != nil {
		return Grant{}
	}
	return GrantOf(certificate)
}

// AuthorityID tells signing keys apart.
func (c Credential) AuthorityID() string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte(strings.TrimSpace(c.Authority))))
}

// IdentityOf returns whom a certificate names.
func IdentityOf(certificate *x509.Certificate) Identity {
	subject := certificate.Subject
	if len(subject.OrganizationalUnit) != 1 {
		return Identity{}
	}
	return Identity{Name: subject.CommonName, Role: Role(subject.OrganizationalUnit[0])}
}

// Validate returns an ErrInvalidCredential unless the credential's parts belong together.
// Whether it has expired is for the nodes to say.
func (c Credential) Validate() error {
	_, err := c.holder()
	return err
}

// Validity returns the life of the certificate in use, or zero if the credential is invalid.
func (c Credential) Validity() Validity {
	h, err := c.holder()
	if err != nil {
		return Validity{}
	}
	return ValidityOf(h.own.Load().Leaf)
}

// Renewable returns the credential in a form on which Replace works.
func (c Credential) Renewable() (Credential, error) {
	h, err := c.holder()
	if err == nil {
		c.renewable = &holder{source: h.source, roots: h.roots, founded: h.founded}
		c.renewable.use(h.own.Load())
	}
	return c, err
}

// Replace has all copies of a renewable credential show a successor from their next handshake on.
// Their fields stay as they are.
func (c Credential) Replace(successor Credential) error {
	next, err := successor.parse()
	if err == nil {
		c.renewable.use(next.own.Load())
	}
	return err
}

// ClientTLS returns the settings for a connection to exactly that peer.
func (c Credential) ClientTLS(peer Identity) (*tls.Config, error) {
	h, err := c.holder()
	if err != nil {
		return nil, err
	}
	config := h.tlsConfig()
	config.ServerName = peer.hostName()
	config.InsecureSkipVerify = true // VerifyConnection does that work, by a clock of its own
	config.VerifyConnection = func(state tls.ConnectionState) error {
		leaf := state.PeerCertificates[0]
		if err := h.verify(leaf, peer.hostName(), x509.ExtKeyUsageServerAuth); err != nil {
			return err
		}
		if h.learn(proofIn(leaf)); IdentityOf(h.own.Load().Leaf).Role.IsNode() && peer.Role.Serves() {
			return nil // a node calls only members, which stay until they are removed
		}
		return c.CheckPeerExpiry(leaf, false)
	}
	return config, nil
}

// ServerTLS returns settings that let in every holder of a certificate that the authority signed.
// The server must then ask CheckPeerExpiry and its Revocations: unlike TLS, it can tell the client why.
func (c Credential) ServerTLS() (*tls.Config, error) {
	h, err := c.holder()
	if err != nil {
		return nil, err
	}
	config := h.tlsConfig()
	config.ClientAuth = tls.RequireAnyClientCert
	config.VerifyConnection = func(state tls.ConnectionState) error {
		leaf := state.PeerCertificates[0]
		err := h.verify(leaf, "", x509.ExtKeyUsageClientAuth)
		if err == nil {
			h.learn(proofIn(leaf))
		}
		return err
	}
	return config, nil
}

// CheckPeerExpiry returns an error, with the remedy, if a certificate has expired both by the wall clock and by this
// process's Proof. So no wall clock, and no number of them, shuts out a peer early.
//
// A Proof lags by up to a third of a lifetime after a start. A user's own clock makes up for that, unless it disputes
// the expiry: that of the peer, or of this process if it judges a server.
func (c Credential) CheckPeerExpiry(certificate *x509.Certificate, disputed bool) error {
	h, err := c.holder()
	if err != nil {
		return err
	}
	own, proof := h.own.Load().Leaf, c.Proof()
	if !disputed && (IdentityOf(certificate).Role.IsUser() || IdentityOf(own).Role.IsUser()) {
		proof.Passed = proof.Passed.Add(ValidityOf(own).Lifetime() / 3)
	} else if !proof.Counted.After(countedEnd(certificate)) {
		return nil
	}
	return CheckExpiry(certificate, earlier(proof.Passed, wallClock()))
}

// A holder is a credential in use.
type holder struct {
	source  Credential
	roots   *x509.CertPool
	founded time.Time // when the authority's certificate starts
	own     atomic.Pointer[tls.Certificate]

	passed, counted provenClock // see Proof
}

func (h *holder) use(own *tls.Certificate) {
	h.own.Store(own)
	h.learn(proofIn(own.Leaf))
	h.counted.learn(h.founded.Add(backdating))
}

// lastParsed spares a process, which has one credential, from checking it for each of its connections.
var lastParsed atomic.Pointer[holder]

func (c Credential) holder() (*holder, error) {
	if c.renewable != nil {
		return c.renewable, nil
	}
	c.vet = nil
	if last := lastParsed.Load(); last != nil && last.source == c {
		return last, nil
	}
	h, err := c.parse()
	if err == nil {
		lastParsed.Store(h)
	}
	return h, err
}

func (c Credential) parse() (*holder, error) {
	authority, err := parseCertificate(c.Authority)
	if err != nil {
		return nil, fmt.Errorf("%w: its authority is not a PEM certificate", ErrInvalidCredential)
	}
	h := &holder{source: c, roots: x509.NewCertPool(), founded: authority.NotBefore}
	h.roots.AddCert(authority)
	own, err := tls.X509KeyPair([]byte(c.Certificate), []byte(c.Key))
	if err == nil {
		// A server refuses a certificate only after a TLS 1.3 client has finished its
		// handshake, and that can look like a reset connection. So find out here.
		err = h.verify(own.Leaf, "", x509.ExtKeyUsageClientAuth)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidCredential, err)
	}
	h.use(&own)
	return h, nil
}

// verify checks all but the date: it asks whether the certificate was good when it and the authority had both begun.
func (h *holder) verify(leaf *x509.Certificate, hostName string, usage x509.ExtKeyUsage) error {
	begun := leaf.NotBefore
	if begun.Before(h.founded) {
		begun = h.founded
	}
	_, err := leaf.Verify(x509.VerifyOptions{Roots: h.roots, DNSName: hostName, CurrentTime: begun, KeyUsages: []x509.ExtKeyUsage{usage}})
	return err
}

func (h *holder) tlsConfig() *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		RootCAs:              h.roots,
		GetCertificate:       func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return h.own.Load(), nil },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return h.own.Load(), nil },
		// Each command connects to every node once: it has no use for a ticket, and
		// waits for six key exchanges.
		SessionTicketsDisabled: true,
		CurvePreferences:       []tls.CurveID{tls.X25519},
	}
}

func parseCertificate(text string) (*x509.Certificate, error) {
	block, _ := pem.Decode([]byte(text))
	if block == nil {
		return nil, errors.New("it is not PEM text")
	}
	return x509.ParseCertificate(block.Bytes)
}
