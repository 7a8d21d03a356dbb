package trust

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"net"
	"time"
)

// Bazel cannot use Ed25519, so gateways and their users have a second chain, which is all P-256. Each of its keys is
// derived from one of the first, so there is no new secret to keep. It is good at gateways, and nowhere else.

// GatewayLifetime is that of the certificate which a gateway shows its users, who hear of no revocation.
const GatewayLifetime = 7 * 24 * time.Hour

// deriveP256 fails for one key in four billion.
func deriveP256(from *tls.Certificate) (*ecdsa.PrivateKey, error) {
	secret, err := x509.MarshalPKCS8PrivateKey(from.PrivateKey)
	if err != nil {
		return nil, err
	}
	scalar, err := hkdf.Key(sha256.New, secret, nil, "quarry gateway key 1", sha256.Size)
	if err != nil {
		return nil, err
	}
	return ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar)
}

// GatewayKey returns the holder's key in the gateways' chain.
func (c Credential) GatewayKey() (*ecdsa.PrivateKey, error) {
	h, err := c.holder()
	if err != nil {
		return nil, err
	}
	return deriveP256(h.own.Load())
}

// GatewayTLS returns how a gateway meets its users, given what SignForGateways has returned to it. As ServerTLS does,
// it leaves their dates to CheckPeerExpiry.
func (c Credential) GatewayTLS(authority, certificate []byte) (*tls.Config, error) {
	h, badCredential := c.holder()
	key, badKey := c.GatewayKey()
	issuer, badAuthority := x509.ParseCertificate(authority)
	own, badCertificate := x509.ParseCertificate(certificate)
	if err := cmp.Or(badCredential, badKey, badAuthority, badCertificate); err != nil {
		return nil, err
	}
	chain := &holder{roots: x509.NewCertPool(), founded: issuer.NotBefore}
	chain.roots.AddCert(issuer)
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key, Leaf: own}},
		ClientAuth:   tls.RequireAnyClientCert, ClientCAs: chain.roots, MinVersion: tls.VersionTLS13,
		VerifyConnection: func(state tls.ConnectionState) error {
			leaf := state.PeerCertificates[0]
			if err := chain.verify(leaf, "", x509.ExtKeyUsageClientAuth); err != nil {
				return err
			}
			h.learn(proofIn(leaf))
			return nil
		},
	}, nil
}

// SignForGateways returns the gateways' authority, and a certificate that says of a PKIX key what a verified one says
// of its holder. Both are in DER. A gateway's is good only for serving at host, and any other only for calling.
func (a *Authority) SignForGateways(
	holder *x509.Certificate, key []byte, host string, now time.Time,
) (authority, certificate []byte, err error) {
	parsed, _ := x509.ParsePKIXPublicKey(key)
	public, ok := parsed.(*ecdsa.PublicKey)
	if !ok || public.Curve != elliptic.P256() {
		return nil, nil, errors.New("the public key is not a P-256 key")
	}
	first, _, err := a.parse()
	if err != nil {
		return nil, nil, err
	}
	signer, err := deriveP256(&first)
	if err != nil {
		return nil, nil, err
	}
	issuer := &x509.Certificate{
		Subject:      pkix.Name{CommonName: first.Leaf.Subject.CommonName + " for gateways"},
		SerialNumber: first.Leaf.SerialNumber, NotBefore: first.Leaf.NotBefore, NotAfter: first.Leaf.NotAfter,
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}
	if authority, err = x509.CreateCertificate(rand.Reader, issuer, issuer, signer.Public(), signer); err != nil {
		return nil, nil, err
	}
	template := &x509.Certificate{
		RawSubject: holder.RawSubject, NotBefore: holder.NotBefore, NotAfter: holder.NotAfter,
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if IdentityOf(holder).Role == RoleGateway {
		template.NotBefore, template.NotAfter = issuer.NotBefore, now.Add(GatewayLifetime)
		template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = []net.IP{ip}
		} else {
			template.DNSNames = []string{host}
		}
	}
	certificate, err = x509.CreateCertificate(rand.Reader, template, issuer, public, signer)
	return authority, certificate, err
}
