package gateway

import (
	"context"
	"slices"
	"strconv"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	rpcstatus "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/content"
)

// maxWalkBytes bounds the directories of one tree.
const maxWalkBytes = 512 << 20

var (
	errBatchTooLarge = invalid("a batch may have %d bytes at most: use ByteStream", maxBatchBytes)
	errTreeTooLarge  = invalid("the directories of the tree take more than %d MiB", maxWalkBytes>>20)
)

func statusOf(err error) *rpcstatus.Status {
	if err == nil {
		return new(rpcstatus.Status)
	}
	return status.Convert(toStatus(err)).Proto()
}

// FindMissingBlobs implements repb.ContentAddressableStorageServer.
func (g *gateway) FindMissingBlobs(
	ctx context.Context, request *repb.FindMissingBlobsRequest,
) (_ *repb.FindMissingBlobsResponse, err error) {
	refs := make([]content.Ref, len(request.GetBlobDigests()))
	for i, digest := range request.GetBlobDigests() {
		if refs[i], err = toRefBy(request.GetDigestFunction(), digest); err != nil {
			return nil, err
		}
	}
	missing, err := g.blobs.unsent(ctx, refs)
	response := new(repb.FindMissingBlobsResponse)
	for _, ref := range missing {
		response.MissingBlobDigests = append(response.MissingBlobDigests, fromRef(ref))
	}
	return response, err
}

// BatchUpdateBlobs implements repb.ContentAddressableStorageServer.
func (g *gateway) BatchUpdateBlobs(
	ctx context.Context, request *repb.BatchUpdateBlobsRequest,
) (*repb.BatchUpdateBlobsResponse, error) {
	total := 0
	for _, item := range request.GetRequests() {
		total += len(item.GetData())
	}
	if total > maxBatchBytes {
		return nil, errBatchTooLarge
	}
	response := new(repb.BatchUpdateBlobsResponse)
	var sound []*content.Blob
	var unpacked int64
	for _, item := range request.GetRequests() {
		var blob *content.Blob
		ref, err := toRefBy(request.GetDigestFunction(), item.GetDigest())
		if err == nil {
			const mostUnpacked = 256 << 20
			if unpacked += ref.Size; unpacked > mostUnpacked {
				return nil, errBatchTooLarge
			}
			kept := g.newReceiver(resource{ref, item.GetCompressor()})
			defer kept.close()
			if _, err = kept.Write(item.GetData()); err == nil {
				blob, err = kept.finish(ctx)
			}
		}
		if err == nil {
			sound = append(sound, blob)
		}
		response.Responses = append(response.Responses,
			&repb.BatchUpdateBlobsResponse_Response{Digest: item.GetDigest(), Status: statusOf(err)})
	}
	return response, g.blobs.write(forCaller(ctx), sound...)
}

// storageService serves BatchReadBlobs as a stream of one answer, which is the same to its caller. The handler of a
// plain call cannot see what becomes of its answer.
func (g *gateway) storageService() *grpc.ServiceDesc {
	const name = "BatchReadBlobs"
	service := repb.ContentAddressableStorage_ServiceDesc
	service.Methods = slices.DeleteFunc(slices.Clone(service.Methods), func(method grpc.MethodDesc) bool {
		return method.MethodName == name
	})
	service.Streams = append(slices.Clone(service.Streams),
		grpc.StreamDesc{StreamName: name, Handler: g.sendBatch, ServerStreams: true})
	return &service
}

func (g *gateway) sendBatch(_ any, stream grpc.ServerStream) error {
	ctx, request := stream.Context(), new(repb.BatchReadBlobsRequest)
	if err := stream.RecvMsg(request); err != nil {
		return err
	}
	var bytes int64
	for _, digest := range request.GetDigests() {
		bytes += min(max(digest.GetSizeBytes(), 0), maxBatchBytes)
	}
	bytes = min(bytes, maxBatchBytes) + int64(proto.Size(request))
	room, err := beginSending(ctx, 2*bytes) // read, and encoded
	if err != nil {
		return err
	}
	defer room.end()
	response, err := g.BatchReadBlobs(ctx, request)
	if err != nil {
		return err
	}
	return room.send(stream, response)
}

// BatchReadBlobs implements repb.ContentAddressableStorageServer.
func (g *gateway) BatchReadBlobs(
	ctx context.Context, request *repb.BatchReadBlobsRequest,
) (*repb.BatchReadBlobsResponse, error) {
	response := new(repb.BatchReadBlobsResponse)
	var refs []content.Ref
	var sound []*repb.BatchReadBlobsResponse_Response
	var total int64
	for _, digest := range request.GetDigests() {
		ref, err := toRefBy(request.GetDigestFunction(), digest)
		item := &repb.BatchReadBlobsResponse_Response{Digest: digest, Status: statusOf(err)}
		if response.Responses = append(response.Responses, item); err == nil {
			refs, sound, total = append(refs, ref), append(sound, item), total+ref.Size
		}
	}
	if total > maxBatchBytes {
		return nil, errBatchTooLarge
	}
	found, err := g.blobs.read(ctx, refs...)
	for i, data := range found {
		if sound[i].Data = data; data == nil {
			sound[i].Status = statusOf(&content.MissingError{Refs: refs[i : i+1]})
		}
	}
	return response, err
}

// GetTree implements repb.ContentAddressableStorageServer. A page's token is the number of directories before it.
func (g *gateway) GetTree(request *repb.GetTreeRequest, stream repb.ContentAddressableStorage_GetTreeServer) error {
	root, err := toRefBy(request.GetDigestFunction(), request.GetRootDigest())
	if err != nil {
		return err
	}
	skip, err := strconv.Atoi("0" + request.GetPageToken())
	if err != nil || request.GetPageSize() < 0 {
		return invalid("the page's token or size is not valid")
	}
	room, err := beginSending(stream.Context(), maxBatchBytes)
	if err != nil {
		return err
	}
	defer room.end()
	page, pageBytes, passed := new(repb.GetTreeResponse), 0, 0
	missing, err := g.walk(stream.Context(), root, func(directory *repb.Directory) error {
		if passed++; passed <= skip {
			return nil
		}
		size, count := proto.Size(directory), len(page.GetDirectories())
		if count > 0 && (count == int(request.GetPageSize()) || pageBytes+size > maxBatchBytes) {
			page.NextPageToken = strconv.Itoa(passed - 1)
			if err := room.send(stream, page); err != nil {
				return err
			}
			page, pageBytes = new(repb.GetTreeResponse), 0
		}
		page.Directories, pageBytes = append(page.Directories, directory), pageBytes+size
		return nil
	})
	if err != nil {
		return err
	} else if passed == 0 {
		return &content.MissingError{Refs: missing}
	}
	return room.send(stream, page)
}

// walk visits each distinct directory of a tree, level by level, and returns those that are missing.
func (g *gateway) walk(
	ctx context.Context, root content.Ref, visit func(*repb.Directory) error,
) (missing []content.Ref, err error) {
	seen, total := map[content.Ref]bool{root: true}, root.Size
	for next := []content.Ref{root}; len(next) > 0; {
		if total > maxWalkBytes {
			return nil, errTreeTooLarge
		}
		level := next
		found, err := g.blobs.read(ctx, level...)
		if next = nil; err != nil {
			return nil, err
		}
		for i, data := range found {
			directory := new(repb.Directory)
			if data == nil {
				missing = append(missing, level[i])
			} else if err := proto.Unmarshal(data, directory); err != nil {
				return nil, invalid("%s is no Directory: %v", level[i].Digest, err)
			} else if err := visit(directory); err != nil {
				return nil, err
			}
			for _, child := range directory.GetDirectories() {
				if ref, err := toRef(child.GetDigest()); err != nil {
					return nil, err
				} else if !seen[ref] {
					seen[ref], next, total = true, append(next, ref), total+ref.Size
				}
			}
		}
	}
	return missing, nil
}
