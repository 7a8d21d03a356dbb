// Package enrol gets a process its credential and keeps it current: joining with a token,
// renewal, and hearing of revocations. A private key never leaves the process that made it.
package enrol

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	tokenFamily = "quarry-token-"
	tokenPrefix = tokenFamily + "1."
)

// A Token is a short-lived credential that can only be exchanged for a real one: once, unless it is
// a group's. It holds the authority's certificate, so its holder talks to that cluster or to none.
type Token struct {
	Credential trust.Credential
	Schedulers []cluster.Member
}

// encodeToken returns one word that needs no quoting in a shell.
func encodeToken(authority string, key trust.Key, signed *wire.Signed) (string, error) {
	block, _ := pem.Decode([]byte(authority))
	if block == nil {
		return "", trust.ErrInvalidCredential
	}
	data, err := proto.Marshal(&wire.Token{
		Authority: block.Bytes, Certificate: signed.GetCertificate(), Seed: ed25519.PrivateKey(key).Seed(), Schedulers: signed.GetMembers().GetSchedulers(),
	})
	body := base64.RawURLEncoding.EncodeToString(data)
	return tokenPrefix + body + "." + checksum(body), err
}

func checksum(body string) string { return fmt.Sprintf("%08x", crc32.ChecksumIEEE([]byte(body))) }

// ParseToken reads a token. It ignores white space, which mail and terminals add to long lines.
func ParseToken(text string) (*Token, error) {
	text = strings.Join(strings.Fields(strings.TrimPrefix(text, "\ufeff")), "")
	rest, known := strings.CutPrefix(text, tokenPrefix)
	switch {
	case !strings.HasPrefix(text, tokenFamily):
		return nil, fmt.Errorf("that is not a token: one starts with %q", tokenPrefix)
	case !known:
		return nil, errors.New("the token is of a format that this program does not know: upgrade it")
	}
	body, sum, _ := strings.Cut(rest, ".")
	var stored wire.Token
	data, err := base64.RawURLEncoding.DecodeString(body)
	if err != nil || sum != checksum(body) || proto.Unmarshal(data, &stored) != nil || len(stored.GetSeed()) != ed25519.SeedSize {
		return nil, errors.New("the token is cut short or damaged: copy it again")
	}
	authority := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: stored.GetAuthority()})
	token := &Token{
		Credential: trust.Key(ed25519.NewKeyFromSeed(stored.GetSeed())).Credential(string(authority), stored.GetCertificate()),
		Schedulers: wire.ToMembers(&wire.MemberList{Schedulers: stored.GetSchedulers()}).Schedulers,
	}
	if err := token.Credential.Validate(); err != nil {
		return nil, err
	}
	return token, token.Identity().ValidateInvited()
}

// Identity returns whom the token makes its holder.
func (t *Token) Identity() trust.Identity {
	grant := t.Credential.Grant()
	return trust.Identity{Name: grant.Name, Role: grant.InvitedAs}
}
