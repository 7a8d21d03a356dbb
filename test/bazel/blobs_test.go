package bazel

import (
	"crypto/rand"
	"strings"
	"testing"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/klauspost/compress/zstd"
	"google.golang.org/genproto/googleapis/bytestream"
	"google.golang.org/grpc/codes"

	"github.com/quarrylabs/quarry/test/harness"
	"github.com/quarrylabs/quarry/test/remote"
)

func TestBlobs(t *testing.T) {
	each(t, up(t, "--builders", "0"), map[string]func(*testing.T, *harness.Cluster, *session){
		"the empty blob needs no upload": emptyBlob, "zstd": compressed, "parts of a blob": parts,
		"an unfinished upload starts again": unfinished, "a full batch fits in a message": fullBatch,
		"each blob of a batch has its own status": mixedBatch, "bad uploads": badUploads, "pages of a tree": treePages,
	})
}

func noise(size int) string {
	data := make([]byte, size)
	rand.Read(data)
	return string(data)
}

func pack(blob string) string { return string(zstd.EncodeTo(nil, []byte(blob))) }

func emptyBlob(t *testing.T, _ *harness.Cluster, s *session) {
	empty := remote.Digest("")
	equal(t, "missing", s.lacks(empty), false)
	equal(t, "its bytes", s.get(empty), "")
	batch, err := s.BatchReadBlobs(s.ctx, &repb.BatchReadBlobsRequest{Digests: []*repb.Digest{empty}})
	harness.Check(t, err)
	equal(t, "its status in a batch", batch.GetResponses()[0].GetStatus().GetCode(), 0)
	s.put("")
}

func compressed(t *testing.T, _ *harness.Cluster, s *session) {
	for _, size := range []int{100, 1 << 20, 3 << 20} {
		first, second := noise(size), strings.Repeat("x", size)
		path, frames := "compressed-blobs/zstd/"+remote.Path(remote.Digest(first+second)), pack(first)+pack(second)
		committed, err := s.Send(s.ctx, "an/instance/uploads/id/"+path+"/more", frames[:7], frames[7:], "")
		harness.Check(t, err)
		equal(t, "committed_size", committed, int64(len(frames)))
		if committed, err = s.Send(s.ctx, "uploads/id/"+path, frames[:7], frames[7:]); committed != int64(len(frames)) {
			harness.Check(t, err)
			equal(t, "committed_size of a blob that was there", committed, -1)
		}
		packed, err := s.download("an/instance/"+path, 60, 0)
		harness.Check(t, err)
		rest, err := zstd.DecodeTo(nil, []byte(packed))
		harness.Check(t, err)
		equal(t, "the bytes from an offset", string(rest), first[60:]+second)
		_, err = s.download(path, 0, 5)
		refused(t, err, codes.InvalidArgument, "read_limit")
	}
}

func parts(t *testing.T, _ *harness.Cluster, s *session) {
	for _, size := range []int64{100, 5 << 20} {
		blob := noise(int(size))
		path := "blobs/" + remote.Path(remote.Digest(blob))
		_, err := s.download(path, 0, 0)
		refused(t, err, codes.NotFound)
		equal(t, "missing at first", s.lacks(remote.Digest(blob)), true)
		equal(t, "missing after its upload", s.lacks(s.put(blob)), false)
		longer := &repb.Digest{Hash: remote.Digest(blob).GetHash(), SizeBytes: size + 1}
		equal(t, "missing under another size", s.lacks(longer), true)
		for _, offset := range []int64{0, size / 2, size} {
			part, err := s.download(path, offset, 9)
			harness.Check(t, err)
			equal(t, "a part", part, blob[offset:min(offset+9, size)])
		}
		_, err = s.download(path, size+1, 0)
		refused(t, err, codes.OutOfRange)
	}
}

func unfinished(t *testing.T, _ *harness.Cluster, s *session) {
	blob := noise(100)
	name := "uploads/id/blobs/" + remote.Path(remote.Digest(blob))
	for phrase, offset := range map[string]int64{"finish_write": 0, "write_offset": 50} {
		stream, err := s.Write(s.ctx)
		harness.Check(t, err)
		half := &bytestream.WriteRequest{ResourceName: name, WriteOffset: offset, Data: []byte(blob[:50])}
		harness.Check(t, stream.Send(half))
		_, err = stream.CloseAndRecv()
		refused(t, err, map[int64]codes.Code{0: codes.InvalidArgument, 50: codes.Aborted}[offset], phrase)
	}
	for _, committed := range []int64{0, 100} {
		found, err := s.QueryWriteStatus(s.ctx, &bytestream.QueryWriteStatusRequest{ResourceName: name})
		harness.Check(t, err)
		equal(t, "committed_size", found.GetCommittedSize(), committed)
		equal(t, "complete", found.GetComplete(), committed > 0)
		s.put(blob)
	}
}

func fullBatch(t *testing.T, _ *harness.Cluster, s *session) {
	capabilities, err := s.GetCapabilities(s.ctx, &repb.GetCapabilitiesRequest{})
	harness.Check(t, err)
	const count = 4096
	write, read := new(repb.BatchUpdateBlobsRequest), new(repb.BatchReadBlobsRequest)
	add := func() {
		blob := noise(int(capabilities.GetCacheCapabilities().GetMaxBatchTotalSizeBytes() / count))
		item := &repb.BatchUpdateBlobsRequest_Request{Digest: remote.Digest(blob), Data: []byte(blob)}
		write.Requests, read.Digests = append(write.Requests, item), append(read.Digests, item.GetDigest())
	}
	for range count {
		add()
	}
	_, err = s.BatchUpdateBlobs(s.ctx, write)
	harness.Check(t, err)
	found, err := s.BatchReadBlobs(s.ctx, read)
	harness.Check(t, err)
	for i, item := range write.GetRequests() {
		equal(t, "a blob", string(found.GetResponses()[i].GetData()), string(item.GetData()))
	}
	add()
	_, err = s.BatchUpdateBlobs(s.ctx, write)
	refused(t, err, codes.InvalidArgument, "ByteStream")
	_, err = s.BatchReadBlobs(s.ctx, read)
	refused(t, err, codes.InvalidArgument, "ByteStream")
}

func mixedBatch(t *testing.T, _ *harness.Cluster, s *session) {
	good, bad := noise(20), noise(20)
	digests := []*repb.Digest{remote.Digest(bad), remote.Digest(good)}
	items := []*repb.BatchUpdateBlobsRequest_Request{
		{Digest: digests[0], Data: []byte(good)},
		{Digest: digests[1], Data: []byte(pack(good)), Compressor: repb.Compressor_ZSTD},
	}
	written, err := s.BatchUpdateBlobs(s.ctx, &repb.BatchUpdateBlobsRequest{Requests: items})
	harness.Check(t, err)
	equal(t, "the bad one", codes.Code(written.GetResponses()[0].GetStatus().GetCode()), codes.InvalidArgument)
	equal(t, "the good one", codes.Code(written.GetResponses()[1].GetStatus().GetCode()), codes.OK)
	read, err := s.BatchReadBlobs(s.ctx, &repb.BatchReadBlobsRequest{Digests: digests})
	harness.Check(t, err)
	equal(t, "the bad one", codes.Code(read.GetResponses()[0].GetStatus().GetCode()), codes.NotFound)
	equal(t, "the good one", string(read.GetResponses()[1].GetData()), good)
}

func badUploads(t *testing.T, _ *harness.Cluster, s *session) {
	blob := noise(100)
	hash, path := remote.Digest(blob).GetHash(), remote.Path(remote.Digest(blob))
	for _, c := range []struct{ name, data, phrase string }{
		{"uploads/id/blobs/" + path, noise(100), "has the digest"},
		{"uploads/id/blobs/" + path, blob[:99], "has the digest"},
		{"uploads/id/blobs/" + path, blob + "x", "too many bytes"},
		{"uploads/id/compressed-blobs/zstd/" + path, blob, "the upload of"},
		{"uploads/id/compressed-blobs/zstd/" + path, pack(strings.Repeat("x", 50<<20)), "too many bytes"},
		{"uploads/id/compressed-blobs/deflate/" + path, blob, `"deflate"`},
		{"uploads/id/blobs/" + strings.ToUpper(path), blob, "lower-case"},
		{"uploads/id/blobs/00" + path, blob, "64 lower-case"},
		{"uploads/id/blobs/" + hash + "/-1", blob, "size"},
		{"uploads/id/blobs/" + hash + "/99999999999999", blob, "GiB"},
		{"blobs/" + path, blob, "uploads/UUID"},
		{"uploads/id/compressed-blobs", blob, "resource name"},
		{"", blob, "resource name"},
	} {
		_, err := s.Send(s.ctx, c.name, c.data)
		refused(t, err, codes.InvalidArgument, c.phrase)
	}
	equal(t, "missing", s.lacks(remote.Digest(blob)), true)
	_, err := s.FindMissingBlobs(s.ctx, &repb.FindMissingBlobsRequest{
		BlobDigests: []*repb.Digest{remote.Digest(blob)}, DigestFunction: repb.DigestFunction_BLAKE3,
	})
	refused(t, err, codes.InvalidArgument, "BLAKE3")
}

func treePages(t *testing.T, _ *harness.Cluster, s *session) {
	leaf := remote.Encode(&repb.Directory{Files: []*repb.FileNode{{Name: "f", Digest: remote.Digest(noise(9))}}})
	root := remote.Encode(&repb.Directory{Directories: []*repb.DirectoryNode{
		{Name: "a", Digest: s.put(leaf)}, {Name: "b", Digest: s.put(leaf)},
		{Name: "gone", Digest: remote.Digest(noise(9))},
	}})
	page := func(token string) (*repb.GetTreeResponse, error) {
		request := &repb.GetTreeRequest{RootDigest: remote.Digest(root), PageSize: 1, PageToken: token}
		stream, err := s.GetTree(s.ctx, request)
		harness.Check(t, err)
		return stream.Recv()
	}
	last, err := page("")
	refused(t, err, codes.NotFound)
	s.put(root)
	for _, want := range []string{root, leaf} {
		last, err = page(last.GetNextPageToken())
		harness.Check(t, err)
		equal(t, "the size of a page", len(last.GetDirectories()), 1)
		equal(t, "a directory", remote.Encode(last.GetDirectories()[0]), want)
	}
	equal(t, "the last token", last.GetNextPageToken(), "")
}
