package node

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/disk"
	"github.com/quarrylabs/quarry/internal/cache/repair"
	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	pageBlobs = 16384
	// recordingWait is how long a call that needs a receipt waits for the first good probe.
	recordingWait = time.Second
)

var errMalformed = status.Error(codes.InvalidArgument, "the request's lists do not fit together")

// awaitRecording returns nil once the node may give receipts.
func (n *node) awaitRecording(ctx context.Context) error {
	select {
	case <-n.recorded:
		return cmp.Or(n.refuseIfDraining(), n.awaitBucket(ctx))
	case <-ctx.Done():
	case <-time.After(recordingWait):
	}
	return status.Error(codes.Unavailable, "this cache node has just started, and no scheduler has recorded that yet")
}

// refuseIfDraining sends a writer with an old list elsewhere, before the ledger would.
func (n *node) refuseIfDraining() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.state.Plan.Serving {
		return status.Error(codes.Unavailable, "this cache node is being drained")
	}
	return nil
}

// standing returns the revision of the node's list, and the zone for which its copies count under that.
// A receipt names the zone as of after the blobs were stored, and a page the revision as of before it was listed.
func (n *node) standing() (revision uint64, zone string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.revision, n.state.Plan.Zone
}

func (n *node) listAndPlan() (revision uint64, plan repair.Plan) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.revision, n.state.Plan
}

func (n *node) receipt(period content.Period) *wire.WriteResponse {
	_, zone := n.standing()
	return &wire.WriteResponse{Incarnation: n.incarnation, Period: uint32(period), Zone: zone, Tally: n.tally()}
}

// Has implements wire.CacheServer.
func (n *node) Has(ctx context.Context, request *wire.HasRequest) (*wire.HasResponse, error) {
	asked, ok := wire.UnpackStamps(request.GetDigests(), request.GetStamps())
	if !ok {
		return nil, errMalformed
	} else if caller := rpc.Caller(ctx); request.GetReceipt() && caller.Role == trust.RoleViewer { // it would stamp them
		return nil, rpc.OnlyReads(caller)
	}
	if err := n.awaitBucket(ctx); err != nil {
		return nil, err
	}
	reading := !request.GetReceipt() && len(request.GetStamps()) == 0
	readBack := request.GetVerify() && reading && n.bucket != nil
	if request.GetVerify() && !readBack { // first, since it may take longer than a receipt counts
		if err := n.blobs.Verify(ctx, asked); err != nil {
			return nil, toStatus(err)
		}
	}
	response := &wire.HasResponse{}
	question := storage.Question{
		Blobs: asked, Marked: request.GetMarked(), Uploading: request.GetUploading(),
		Reading: reading, ReadBack: readBack,
	}
	askForStamp := func() content.Period {
		period, stamp := n.stampFor(request.GetBackdate())
		for i := range asked {
			asked[i].Period = stamp
		}
		return period
	}
	if question.Reading && request.GetTellEarly() {
		askForStamp()
		question.Early = make([]bool, len(asked))
	}
	if request.GetReceipt() {
		if err := n.awaitRecording(ctx); err != nil {
			return nil, err
		}
		response.Incarnation, response.Period = n.incarnation, uint32(askForStamp())
		// A mark of this period comes with its stamp, and an earlier one counts for nothing.
		question.Keep = !question.Marked
	}
	wasIntact := n.intact()
	revision, plan := n.listAndPlan()
	sizes, err := n.ask(ctx, question)
	if err != nil {
		return nil, toStatus(err)
	}
	for i, early := range question.Early {
		if early {
			response.Early = append(response.Early, uint32(i))
		}
	}
	if request.OwnedUnder != nil {
		sizes = plan.Vouch(wasIntact && request.GetOwnedUnder() == revision, asked, sizes)
	}
	response.Unharmed = !wasIntact && n.unharmed(request.GetDigests())
	if response.Sizes, response.Intact = sizes, wasIntact && n.intact(); request.GetReceipt() {
		_, response.Zone = n.standing()
		response.Tally = n.tally()
	}
	return response, nil
}

// Read implements wire.CacheServer. The budget has bounded the size of its answer.
func (n *node) Read(ctx context.Context, request *wire.ReadRequest) (*wire.ReadResponse, error) {
	refs, ok := wire.UnpackRefs(request.GetDigests(), request.GetSizes())
	if !ok {
		return nil, errMalformed
	}
	if err := n.awaitBucket(ctx); err != nil {
		return nil, err
	}
	if request.GetBelow() {
		return &wire.ReadResponse{Chunks: n.gather(ctx, refs)}, nil
	}
	if len(refs) == 1 {
		if response := n.readShared(ctx, refs[0], request); response != nil {
			return response, nil
		}
	}
	wasIntact := n.intact()
	chunks, err := n.blobs.Read(ctx, refs, request.GetChunk())
	unread := errors.Is(err, storage.ErrUnread)
	if err != nil && !unread {
		return nil, toStatus(err)
	}
	for i := 0; n.bucket != nil && i < len(chunks); i++ {
		chunks[i] = chunk.Pack(chunks[i])
	}
	// This very read may have found damage.
	intact, unharmed := wasIntact && n.intact(), !wasIntact && n.unharmed(request.GetDigests())
	return &wire.ReadResponse{Chunks: chunks, Intact: intact, Unharmed: unharmed, Unread: unread}, nil
}

// List implements wire.CachePeerServer.
func (n *node) List(_ context.Context, request *wire.ListRequest) (*wire.ListResponse, error) {
	if n.bucket != nil {
		return nil, status.Error(codes.FailedPrecondition, "this cache node keeps its blobs in a bucket")
	}
	query := repair.Query{
		Coverage: toCoverage(request.GetPresent()), Known: toCoverage(request.GetKnown()),
		FirstScan: request.GetFirstScan(), Recovering: request.GetRecovering(),
	}
	intact := n.intact() // first, so that the log has all that made it so
	revision, _ := n.standing()
	listing := n.lister.List(query, pageBlobs)
	digests, sizes := wire.PackRefs(listing.Refs)
	_, stamps := wire.PackStamps(listing.Stamps)
	period, _ := n.calendar()
	users, addedBy := n.addersOf(listing.Refs)
	return &wire.ListResponse{
		Users: users, AddedBy: addedBy,
		Epoch: n.store.Epoch(), Next: listing.Next, More: listing.Next < listing.End, Revision: revision,
		Digests: digests, Sizes: sizes, Marked: listing.Marked, Stamps: stamps, Period: uint32(period), Intact: intact,
	}, nil
}

// Added implements wire.CacheServer.
func (n *node) Added(context.Context, *wire.AddedRequest) (*wire.AddedResponse, error) {
	response := &wire.AddedResponse{Bucket: n.bucket != nil}
	for user, bytes := range n.accounts.largest(math.MaxInt) {
		response.Users, response.Bytes = append(response.Users, []byte(user)), append(response.Bytes, bytes)
	}
	return response, nil
}

// addersOf returns the users of a ListResponse, and which of them has added each blob.
func (n *node) addersOf(refs []content.Ref) (users [][]byte, addedBy []uint32) {
	numbers := map[string]uint32{}
	for i, ref := range refs {
		if user := n.accounts.adderOf(ref.Digest); user != "" {
			if numbers[user] == 0 {
				users, numbers[user] = append(users, []byte(user)), uint32(len(users)+1)
			}
			if addedBy == nil {
				addedBy = make([]uint32, len(refs))
			}
			addedBy[i] = numbers[user]
		}
	}
	return users, addedBy
}

func toStatus(err error) error {
	code := codes.Unavailable
	switch {
	case errors.Is(err, chunk.ErrOverShare):
		return chunk.ErrOverShare
	case errors.Is(err, storage.ErrMismatch):
		code = codes.InvalidArgument
	case errors.Is(err, disk.ErrFull):
		code = codes.ResourceExhausted
	}
	return status.Error(code, err.Error())
}
