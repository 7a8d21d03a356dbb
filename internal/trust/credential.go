package trust

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"sync/atomic"
)

// ErrInvalidCredential marks a credential that no node would accept: it is
// damaged, expired, or not signed by the authority that it names.
var ErrInvalidCredential = errors.New("invalid credential")

// A Credential is all that one party needs to talk to a cluster, as PEM text.
type Credential struct {
	Authority   string `json:"authority"`
	Certificate string `json:"certificate"`
	Key         string `json:"key"`
}

// Identity returns whom the credential names, or the zero Identity if it is
// unreadable. It verifies nothing: Validate does.
func (c Credential) Identity() Identity {
	block, _ := pem.Decode([]byte(c.Certificate))
	if block == nil {
		return Identity{}
	}
	certificate, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return Identity{}
	}
	return IdentityOf(certificate)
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
func (c Credential) Validate() error {
	_, err := c.tlsConfig()
	return err
}

// ClientTLS returns the settings for a connection to exactly that peer.
func (c Credential) ClientTLS(peer Identity) (*tls.Config, error) {
	config, err := c.tlsConfig()
	if err != nil {
		return nil, err
	}
	config.ServerName = peer.hostName()
	return config, nil
}

// ServerTLS returns settings that admit every holder of one of the cluster's credentials.
func (c Credential) ServerTLS() (*tls.Config, error) {
	config, err := c.tlsConfig()
	if err != nil {
		return nil, err
	}
	config.ClientAuth = tls.RequireAndVerifyClientCert
	config.ClientCAs = config.RootCAs
	return config, nil
}

// lastParsed spares a process, which has one credential, from checking it for each of its connections.
var lastParsed atomic.Pointer[parsed]

type parsed struct {
	credential Credential
	config     *tls.Config
}

func (c Credential) tlsConfig() (*tls.Config, error) {
	last := lastParsed.Load()
	if last == nil || last.credential != c {
		config, err := c.parse()
		if err != nil {
			return nil, err
		}
		last = &parsed{c, config}
		lastParsed.Store(last)
	}
	return last.config.Clone(), nil
}

func (c Credential) parse() (*tls.Config, error) {
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM([]byte(c.Authority)) {
		return nil, fmt.Errorf("%w: its authority is not a PEM certificate", ErrInvalidCredential)
	}
	own, err := tls.X509KeyPair([]byte(c.Certificate), []byte(c.Key))
	if err == nil {
		// A server refuses a certificate only after a TLS 1.3 client has finished its
		// handshake, and that can look like a reset connection. So find out here.
		_, err = own.Leaf.Verify(x509.VerifyOptions{Roots: roots, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidCredential, err)
	}
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{own},
		RootCAs:      roots,
		// Each command connects to every node once: it has no use for a ticket, and
		// waits for six key exchanges.
		SessionTicketsDisabled: true,
		CurvePreferences:       []tls.CurveID{tls.X25519},
	}, nil
}
