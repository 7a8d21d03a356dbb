package gateway

import (
	"context"
	"encoding/binary"
	"slices"
	"strconv"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// triedRoots is how many pinned directories a look-up tries as the image. With any other, the hit is Execute's.
// So is that of a typed action with an image.
const triedRoots = 16

var errMiss = status.Error(codes.NotFound, "the action has no result")

// translation is the version of the way from an action to a step, and from its entry to a result.
// Raise it with any change after which an earlier entry would be a wrong hit.
const translation = "translation 2\n"

// A form is what a key says of an action beyond its digest. A look-up tries each, so that it need not read the action.
type form struct {
	pin   content.Entry // that it names as its image, since the name can come to mean another
	typed bool          // it declares the kinds of its outputs
}

// keyOf returns an action's step.Action.Key. Only a run that nobody shares has a nonce.
func keyOf(action content.Ref, f form, nonce string) content.Digest {
	var scratch [192]byte
	text := strconv.AppendBool(append(scratch[:0], translation...), f.typed)
	text = binary.BigEndian.AppendUint64(append(text, action.Digest[:]...), uint64(action.Size))
	text = binary.AppendUvarint(append(text, f.pin.Digest[:]...), uint64(len(f.pin.Name)))
	return content.Sum(append(append(text, f.pin.Name...), nonce...))
}

// An identity is that of an action's first generation, on builders of a behaviour.
type identity struct {
	step.ID
	behaviour byte
}

func identify(key content.Digest, pool *wire.PlatformImage, ownRoot bool) identity {
	image := wire.ToDigest(pool.GetImage())
	return identity{step.IdentifyAction(key, pool.GetPlatform(), image, ownRoot), byte(step.BehaviourOf(image))}
}

// candidates lists the identities that an action may have, whatever it says of its platform.
func candidates(action content.Ref, images []*wire.PlatformImage, roots []content.Entry) []identity {
	roots = roots[:min(len(roots), triedRoots)]
	ids, key := make([]identity, 0, len(images)*(3+len(roots))), keyOf(action, form{}, "")
	try := func(key content.Digest, ownRoot bool) {
		for _, pool := range images {
			ids = append(ids, identify(key, pool, ownRoot))
		}
	}
	try(key, false)
	try(key, true)
	try(keyOf(action, form{typed: true}, ""), false)
	for _, pin := range roots {
		try(keyOf(action, form{pin: pin}, ""), true)
	}
	return ids
}

// GetActionResult implements repb.ActionCacheServer.
func (g *gateway) GetActionResult(
	ctx context.Context, request *repb.GetActionResultRequest,
) (*repb.ActionResult, error) {
	action, err := toRefBy(request.GetDigestFunction(), request.GetActionDigest())
	if err != nil {
		return nil, err
	}
	c, err := g.identify(ctx)
	if err != nil {
		return nil, err
	}
	images := *c.images.Load()
	found, err := g.results.lookUp(ctx, candidates(action, images, g.lookout.now().roots)...)
	if err != nil {
		return nil, err
	} else if found.product == nil {
		return nil, errMiss
	}
	result := found.result
	if !isPlain(found.identity, action, images) {
		if result, err = g.serveByAction(ctx, action, found.product); err != nil {
			return nil, err
		}
	}
	g.hits.Add(1)
	return result, nil
}

// isPlain reports whether an identity shows that its hit can be served without reading the action.
func isPlain(id identity, action content.Ref, images []*wire.PlatformImage) bool {
	key := keyOf(action, form{}, "")
	return slices.ContainsFunc(images, func(pool *wire.PlatformImage) bool { return identify(key, pool, false) == id })
}

// serveByAction gives a miss if the action is gone, or cannot be served. The client's Execute then mends or tells that.
func (g *gateway) serveByAction(
	ctx context.Context, action content.Ref, made *product,
) (result *repb.ActionResult, _ error) {
	j, err := g.load(ctx, action)
	if err == nil {
		err = g.keepDefinition(ctx, j)
	}
	if err == nil {
		result, err = made.fit(j.kinds)
	}
	if status.Code(err) == codes.FailedPrecondition {
		return nil, errMiss
	}
	return result, err
}

// UpdateActionResult implements repb.ActionCacheServer.
func (*gateway) UpdateActionResult(context.Context, *repb.UpdateActionResultRequest) (*repb.ActionResult, error) {
	return nil, status.Error(codes.PermissionDenied,
		"only the cluster's builders make results: give Bazel --remote_upload_local_results=false")
}

func (g *gateway) findActions(ctx context.Context, ids []identity) (all []*wire.FoundAction, err error) {
	err = g.link.Do(ctx, patience, func(ctx context.Context, conn *grpc.ClientConn) error {
		request := &wire.FindActionsRequest{Term: g.lookout.now().GetTerm()}
		for _, id := range ids {
			request.Ids, request.Behaviours = append(request.Ids, id.ID[:]...), append(request.Behaviours, id.behaviour)
		}
		found, err := wire.NewActionsClient(conn).FindActions(ctx, request)
		all = found.GetFound()
		return err
	})
	return all, err
}
