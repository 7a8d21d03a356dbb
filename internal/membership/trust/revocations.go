package trust

import (
	"context"
	"fmt"
	"maps"
	"time"
)

// Revocations holds the generation that each name's last revocation began. A credential of an earlier one is void,
// whatever its role. Generations only rise, so lists merge in any order, and no clock is needed to judge a credential.
type Revocations map[string]uint64

// A generation's low bits count the name's revocations. The others hold the second of the last, so that a cluster
// which has lost every record of the earlier ones still passes their generations.
const countBits = 16

// Next returns the generation that voids all credentials of a name so far.
func (r Revocations) Next(name string, now time.Time) uint64 {
	return max(r[name], uint64(max(now.Unix(), 0))<<countBits|r.Times(name)) + 1
}

// Times returns how often a name is known to have been revoked.
func (r Revocations) Times(name string) uint64 { return r[name] & (1<<countBits - 1) }

// Check returns an error if the grant has been revoked. A name that was ever revoked is closed to groups.
func (r Revocations) Check(grant Grant) error {
	revoked := grant.Generation < r[grant.Name]
	if grant.Group != "" {
		revoked = grant.Generation < r[string(grant.Group)] || r[grant.Name] > 0
	}
	if revoked {
		return fmt.Errorf("%s has been revoked: %s", grant.describe(), remedy)
	}
	return nil
}

// Of returns the revocations of some names.
func (r Revocations) Of(names []string) Revocations {
	some := Revocations{}
	for _, name := range names {
		if r[name] > 0 {
			some[name] = r[name]
		}
	}
	return some
}

// Merged returns the higher generation of each name, and whether any is higher than in r. It leaves r as it is.
func (r Revocations) Merged(news Revocations) (merged Revocations, changed bool) {
	merged = r
	for name, generation := range news {
		if generation <= r[name] {
			continue
		}
		if !changed {
			merged, changed = Revocations{}, true
			maps.Copy(merged, r)
		}
		merged[name] = generation
	}
	return merged, changed
}

// A Vet says why a server, whose certificate is verified, must not be called. It may wait until it knows.
type Vet func(ctx context.Context, server Grant) error

// Vetting returns a copy of the credential, under which each call is first put to vet.
func (c Credential) Vetting(vet Vet) Credential {
	c.vet = &vet
	return c
}

// Vet returns what Vetting was given, or nil.
func (c Credential) Vet() Vet {
	if c.vet == nil {
		return nil
	}
	return *c.vet
}
