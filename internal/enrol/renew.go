package enrol

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

// signerPatience is how long one scheduler has to answer before the next is asked.
const signerPatience = 2 * time.Second

// Renew returns a successor to a credential, with a new key. Its date rests on the holder's clock and
// the signer's, so a scheduler asks the others, if there are any. MayGiveWayTo says which dates it takes.
//
// Nodes take a user's date as proof, and the user may be on the signer's machine, with the same wrong clock.
// So a user asks all schedulers at once, waits for a majority, and shows only the certificate with the earliest date.
// If fewer answer, it asks again and leaves its own clock out. The date is then one that the signer has proof of.
func Renew(ctx context.Context, credential trust.Credential, schedulers []cluster.Member) (successor trust.Credential, err error) {
	signers, self := slices.Clone(schedulers), credential.Identity()
	if len(signers) > 1 && self.Role == trust.RoleScheduler {
		signers = slices.DeleteFunc(signers, func(m cluster.Member) bool { return m.Name == self.Name })
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		signer cluster.Member
		offer  trust.Credential
		err    error
	}
	answers, turns, needed := make(chan answer, len(signers)), make(chan cluster.Member, len(signers)), 1
	for _, i := range rand.Perm(len(signers)) {
		turns <- signers[i]
	}
	close(turns)
	askNext := func() {
		if signer, ok := <-turns; ok {
			go func() {
				offer, err := renewAt(ctx, credential, signer, time.Now())
				answers <- answer{signer, offer, err}
			}()
		}
	}
	if !self.Role.IsNode() { // a command may end before a silent scheduler's turn would
		needed = len(signers)/2 + 1
		for range signers {
			askNext()
		}
	}
	var signed []answer
	for range signers {
		askNext()
		if a := <-answers; a.err == nil {
			if signed = append(signed, a); len(signed) == needed {
				break
			}
		} else if err == nil || status.Code(err) == codes.Unavailable { // a scheduler's reason says more than another's silence
			err = a.err
		}
	}
	if len(signed) == 0 {
		return trust.Credential{}, err
	}
	earliest := slices.MinFunc(signed, func(a, b answer) int {
		return a.offer.Validity().Issued.Compare(b.offer.Validity().Issued)
	})
	if len(signed) < needed { // ctx may have ended in the wait for the others, and this signer has just answered
		return renewAt(context.WithoutCancel(ctx), credential, earliest.signer, time.Unix(0, 0))
	}
	return earliest.offer, nil
}

func renewAt(
	ctx context.Context, credential trust.Credential, signer cluster.Member, now time.Time,
) (trust.Credential, error) {
	conn, err := rpc.Dial(credential, signer, trust.RoleScheduler)
	if err != nil {
		return trust.Credential{}, err
	}
	defer func() { go conn.Close() }() // gRPC waits seconds to take leave of a paused node
	ctx, cancel := context.WithTimeout(ctx, signerPatience)
	defer cancel()
	key := trust.NewKey()
	signed, err := wire.NewCredentialsClient(conn).Renew(ctx, &wire.RenewRequest{Key: key.Public(), Time: now.Unix()})
	if err != nil {
		return trust.Credential{}, err
	}
	issued := credential.Validity().Issued
	successor := key.Credential(credential.Authority, signed.GetCertificate())
	if successor.Validate() != nil || !credential.MayGiveWayTo(successor, now) {
		return trust.Credential{}, fmt.Errorf("this machine's clock or %s's is behind %s, when the credential was issued", signer.Name, issued.Format(time.RFC3339))
	}
	return successor, nil
}
