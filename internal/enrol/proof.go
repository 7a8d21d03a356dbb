package enrol

import (
	"context"
	"path/filepath"
	"time"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
)

// proofFile, in a node's directory, holds what it knew of the time. No user's file has such a name.
const proofFile = ".quarry-time"

type storedProof struct {
	Version   int              `json:"version"`
	Authority string           `json:"authority"`
	Proof     trust.Proof      `json:"proof"`
	Checksum  cluster.Checksum `json:"checksum"`
}

// keepProof has a node go on from the time that its last process had proof of, and keeps that until ctx ends.
// Without the file it goes on from the certificates that it sees, which only lets expired ones work longer.
func keepProof(ctx context.Context, credential trust.Credential, dir string) {
	keeper, authority := &cluster.Keeper[storedProof]{Path: filepath.Join(dir, proofFile)}, credential.AuthorityID()
	stored, err := cluster.ReadFile[storedProof](keeper.Path)
	if err == nil && stored.Authority == authority && stored.Checksum == cluster.ChecksumOf(stored.Proof) {
		credential.Recall(stored.Proof)
	}
	go func() {
		for {
			select {
			case <-time.After(max(checkPause(credential), time.Second)):
				proof := credential.Proof()
				keeper.Keep(storedProof{cluster.Version, authority, proof, cluster.ChecksumOf(proof)})
			case <-ctx.Done():
				return
			}
		}
	}()
}
