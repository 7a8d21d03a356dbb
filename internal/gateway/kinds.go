package gateway

import (
	"cmp"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/content"
)

// A product is what a run has left.
type product struct {
	result *repb.ActionResult // frozen
	// linked has the kinds of the targets of outputs that are links, by path, as far as the builder has told them.
	linked map[string]content.Kind
	// needs has all the blobs that the result names, if the cache may be a bucket.
	needs []content.Ref
}

// fit returns the result for a command that declares the kinds of its outputs, as in version 2.0, or for one that
// declares none. The kinds of a run that has failed are not checked, so that its caller hears of the failure.
//
//nolint:staticcheck // such clients have only the fields that are now deprecated
func (p *product) fit(declared map[string]content.Kind) (*repb.ActionResult, error) {
	if len(declared) == 0 {
		return p.result, nil
	}
	result := new(repb.ActionResult)
	err := proto.Unmarshal(p.result.ProtoReflect().GetUnknown(), result)
	check := func(path string, kind content.Kind) {
		if path = cmp.Or(path, "."); kind != 0 && kind != declared[path] && result.GetExitCode() == 0 {
			err = status.Errorf(codes.FailedPrecondition,
				"the output %.300q is declared as a %s, but is or links to a %s", path, declared[path], kind)
		}
	}
	for _, file := range result.GetOutputFiles() {
		check(file.GetPath(), content.KindFile)
	}
	for _, directory := range result.GetOutputDirectories() {
		check(directory.GetPath(), content.KindDirectory)
	}
	result.OutputFileSymlinks, result.OutputDirectorySymlinks = nil, nil // the declared kind decides, also for a dangling link
	for _, link := range result.GetOutputSymlinks() {
		if check(link.GetPath(), p.linked[link.GetPath()]); declared[link.GetPath()] == content.KindFile {
			result.OutputFileSymlinks = append(result.OutputFileSymlinks, link)
		} else {
			result.OutputDirectorySymlinks = append(result.OutputDirectorySymlinks, link)
		}
	}
	if err != nil {
		return nil, err
	}
	return result, nil
}
