package gateway

import (
	"fmt"
	"strings"
	"testing"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/protobuf/types/known/anypb"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/memo/memotest"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestBlobsAndResultsWeighWhatTheyKeep(t *testing.T) {
	b := newBlobs(t.Context(), nil, nil)
	memotest.Check(t, b.stamped, 100_000, func(int) stamp { return stamp{} })
	memotest.Check(t, b.whole, 100_000, func(int) stamp { return stamp{} })
	memotest.Check(t, b.recent, 100_000, func(int) *arrival { return &arrival{data: make([]byte, 1)} })
	memotest.Check(t, newGoCache(b).results, 50_000, func(int) goResult {
		return goResult{writer: trust.Grant{Identity: trust.Identity{Name: strings.Repeat("n", trust.MaxUserName)}}}
	})
	memotest.Check(t, newResults(t.Context(), b, nil).hits, 100, func(int) hit {
		result, linked := new(repb.ActionResult), map[string]content.Kind{}
		for i := range 1000 {
			link := &repb.OutputSymlink{Path: fmt.Sprint(i), Target: "a"}
			result.OutputSymlinks, linked[link.GetPath()] = append(result.OutputSymlinks, link), content.KindFile
		}
		frozen, err := freeze(result)
		if err != nil {
			t.Fatal(err)
		}
		return hit{product: &product{result: frozen, linked: linked}}
	})
}

func TestOperationsAndInvocationsWeighWhatTheyKeep(t *testing.T) {
	memotest.Check(t, newOperations(), 200, func(int) *repb.ExecuteResponse {
		missing := &anypb.Any{Value: make([]byte, 64<<10)}
		return &repb.ExecuteResponse{Status: &status.Status{Details: []*anypb.Any{missing}}}
	})
	memotest.Check(t, newInvocations().table, 500, func(int) *invocation {
		in, images := new(invocation), make([]*wire.PlatformImage, 100)
		for i := range images {
			images[i] = &wire.PlatformImage{Platform: fmt.Sprint(i), Image: make([]byte, len(content.Digest{}))}
		}
		in.images.Store(&images)
		return in
	})
}

func TestAGatewayKeepsNothingOfAnEndedEpoch(t *testing.T) {
	g, key := &gateway{lookout: newLookout()}, content.Sum(nil)
	g.remember(t.Context(), nil)
	weightIn := func(epoch string) int64 {
		g.lookout.show(&outlook{ClusterOutlook: &wire.ClusterOutlook{Epoch: []byte(epoch)}})
		return g.blobs.stamped.Weight() + g.blobs.whole.Weight() + g.blobs.recent.Weight() + g.results.hits.Weight()
	}
	weightIn("first")
	g.blobs.stamped.Add(key, stamp{})
	g.blobs.whole.Add(key, stamp{})
	g.blobs.recent.Add(key, new(arrival))
	g.results.hits.Add(key, hit{product: new(product)})
	if during, after := weightIn("first"), weightIn("second"); during == 0 || after != 0 {
		t.Errorf("it keeps %d bytes during the epoch, and %d after it", during, after)
	}
}
