package gateway

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/memo"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	metadataHeader = "build.bazel.remote.execution.v2.requestmetadata-bin"
	// imageWait is how long a new invocation waits for builders whose system keeps changing.
	imageWait = 20 * time.Second
	// poolWait is how long an action waits to hear of its platform, whose first builder may just have joined.
	poolWait = 3 * time.Second
	// invocationLull is the silence after which an invocation takes the present images.
	invocationLull   = 10 * time.Minute
	invocationsBytes = 64 << 20
)

// An invocation is one run of a user's tool. Like a build, it keeps the images with which it began.
type invocation struct {
	images atomic.Pointer[[]*wire.PlatformImage]
	called atomic.Int64 // last, as a time since invocations.born
}

// moveTo replaces the invocation's image for one platform.
func (in *invocation) moveTo(image *wire.PlatformImage) {
	same := func(other *wire.PlatformImage) bool { return other.GetPlatform() == image.GetPlatform() }
	in.images.Store(new(append(slices.DeleteFunc(slices.Clone(*in.images.Load()), same), image)))
}

func (in *invocation) weigh() int64 { return 2 * slotBytes * int64(1+len(*in.images.Load())) }

type invocations struct {
	table *memo.Table[*invocation]
	born  time.Time
}

func newInvocations() *invocations {
	return &invocations{memo.New(invocationsBytes, (*invocation).weigh), time.Now()}
}

// A caller is whom an action is for.
type caller struct {
	*invocation
	user     string
	key      content.Digest // of the invocation
	metadata repb.RequestMetadata
}

func readMetadata(ctx context.Context, into *repb.RequestMetadata) error {
	for _, header := range metadata.ValueFromIncomingContext(ctx, metadataHeader) {
		if err := proto.Unmarshal([]byte(header), into); err != nil {
			return invalid("the RequestMetadata header: %v", err)
		}
	}
	return nil
}

// identify finds a call's invocation. A call that names none goes by the present images.
func (g *gateway) identify(ctx context.Context) (*caller, error) {
	c := &caller{user: trust.IdentityOf(callerOf(ctx)).Name}
	if err := readMetadata(ctx, &c.metadata); err != nil {
		return nil, err
	}
	id, now := c.metadata.GetToolInvocationId(), time.Since(g.invocations.born)
	c.key = content.Sum([]byte(c.user + "\n" + id))
	c.invocation, _ = g.invocations.table.Get(c.key)
	if c.invocation == nil || now-time.Duration(c.called.Load()) > invocationLull {
		c.invocation = new(invocation)
		if id == "" {
			return c, g.pin(ctx, c.invocation, time.Time{})
		}
		if err := g.pin(ctx, c.invocation, time.Now()); err != nil {
			return nil, err
		}
		defer g.invocations.table.Replace(c.key, c.invocation)
	}
	c.called.Store(int64(now))
	return c, nil
}

// poolOf returns an invocation's image for a platform. It adds one that is newer than the invocation.
func (g *gateway) poolOf(ctx context.Context, in *invocation, platform string) (*wire.PlatformImage, error) {
	named := func(pool *wire.PlatformImage) bool { return pool.GetPlatform() == platform }
	for began := time.Now(); ; {
		images := in.images.Load()
		if at := slices.IndexFunc(*images, named); at >= 0 {
			return (*images)[at], nil
		}
		o, err := g.lookout.since(ctx, time.Now())
		if err != nil {
			return nil, err
		}
		if at := slices.IndexFunc(o.GetImages(), named); at >= 0 {
			in.images.CompareAndSwap(images, new(append(slices.Clone(*images), o.GetImages()[at])))
		} else if o.asked.Sub(began) > poolWait {
			return nil, status.Errorf(codes.FailedPrecondition,
				"the Pool %.200q is unknown: no builder has had that platform", platform)
		} else {
			pause(ctx, wire.OutlookInterval)
		}
	}
}

// pin gives an invocation the images that new builds have used at some time since a moment.
func (g *gateway) pin(ctx context.Context, in *invocation, moment time.Time) error {
	o, err := g.lookout.since(ctx, moment)
	for began := time.Now(); err == nil && !o.GetSettled() && time.Since(began) < imageWait; {
		pause(ctx, wire.OutlookInterval)
		o, err = g.lookout.since(ctx, o.asked)
	}
	if err == nil {
		in.images.Store(new(o.GetImages())) // and not the rest of the outlook
	}
	return err
}
