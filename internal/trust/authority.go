package trust

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"time"
)

const (
	lifetime = 30 * 365 * 24 * time.Hour
	// backdating lets a machine whose clock is behind accept a new certificate.
	backdating = 48 * time.Hour
)

// An Authority issues a cluster's credentials. Its fields are PEM text, and Key
// is the cluster's deepest secret.
type Authority struct {
	Certificate string `json:"certificate"`
	Key         string `json:"key"`
}

// NewAuthority makes the authority of a new cluster.
func NewAuthority() (*Authority, error) {
	certificate, key, err := certify(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "Quarry authority " + rand.Text()},
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
		KeyUsage:              x509.KeyUsageCertSign,
	}, nil)
	if err != nil {
		return nil, err
	}
	return &Authority{Certificate: certificate, Key: key}, nil
}

// Issue makes a credential, with a new key, for an identity.
func (a *Authority) Issue(identity Identity) (Credential, error) {
	if err := identity.Validate(); err != nil {
		return Credential{}, err
	}
	issuer, err := tls.X509KeyPair([]byte(a.Certificate), []byte(a.Key))
	if err != nil {
		return Credential{}, fmt.Errorf("the authority is damaged: %w", err)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: identity.Name, OrganizationalUnit: []string{string(identity.Role)}},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if identity.Role.Serves() {
		template.DNSNames = []string{identity.hostName()}
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	certificate, key, err := certify(template, &issuer)
	if err != nil {
		return Credential{}, err
	}
	return Credential{Authority: a.Certificate, Certificate: certificate, Key: key}, nil
}

// certify makes a key and its certificate, which signs itself if issuer is nil.
func certify(template *x509.Certificate, issuer *tls.Certificate) (certificate, key string, err error) {
	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return "", "", err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: private}
	}
	now := time.Now()
	template.NotBefore, template.NotAfter = now.Add(-backdating), now.Add(lifetime)
	signed, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, public, issuer.PrivateKey)
	if err != nil {
		return "", "", err
	}
	secret, err := x509.MarshalPKCS8PrivateKey(private)
	if err != nil {
		return "", "", err
	}
	return pemText("CERTIFICATE", signed), pemText("PRIVATE KEY", secret), nil
}

func pemText(kind string, der []byte) string {
	return string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
}
