package state

import (
	"bytes"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Revocations returns those that were recorded for one signing key.
func (s *State) Revocations(authority string) trust.Revocations {
	s.mu.RLock()
	defer s.mu.RUnlock()
	revocations := make(trust.Revocations, len(s.revocations))
	for name, revocation := range s.revocations {
		if revocation.GetAuthority() == authority {
			revocations[name] = revocation.GetGeneration()
		}
	}
	return revocations
}

// TokenKey returns the key that a token was used for, or nil.
func (s *State) TokenKey(token string) []byte {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.usedTokens[token].GetKey()
}

func (a *application) revoke(fact *wire.Revocation) Outcome {
	if last := a.revocations[fact.GetName()]; fact.GetAuthority() == last.GetAuthority() && fact.GetGeneration() <= last.GetGeneration() {
		return Outcome{Verdict: Repeated}
	}
	return put(a, disk.PrefixRevocation, a.revocations, fact.GetName(), fact)
}

func (a *application) useToken(fact *wire.TokenUsed) Outcome {
	if first := a.usedTokens[fact.GetToken()]; first != nil && !bytes.Equal(first.GetKey(), fact.GetKey()) {
		return Outcome{Verdict: Differs}
	}
	return put(a, disk.PrefixUsedToken, a.usedTokens, fact.GetToken(), fact)
}
