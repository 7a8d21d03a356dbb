// Package upgrade_test upgrades real clusters, node by node, to a program that stands for the next release.
package upgrade_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	generator "google.golang.org/protobuf/cmd/protoc-gen-go/internal_gengo"
	"google.golang.org/protobuf/compiler/protogen"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/pluginpb"

	"github.com/quarrylabs/quarry/internal/version"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// The next release has another behaviour, a new field in a build's request, and a new fact. That adds a rule of
// quarantine which covers nothing, so that a scheduler which skipped it would show. Its leaders propose it all the
// time, with no regard for the cluster's protocol: the field's `since` alone must hold it back.
var nextRelease = []struct{ file, after, insert string }{
	{"internal/version/version.go", "const Protocol = ", "1 + "},
	{"internal/step/behaviour.go", "const Behaviour = ", "1 + "},
	{"internal/client/submit.go", "&wire.BuildRequest{", `Novel: s.options.Key == "novel", `},
	{"internal/ledger/state/rules.go", "switch kind := fact.GetKind().(type) {", `
		case *wire.Fact_Novel:
			return a.addRule(&wire.QuarantineRule{Key: "novel", Builder: "novel"})`},
	{"internal/scheduler/term.go", "go t.raiseProtocol()", `
		go func() {
			for sleep(t.ctx, time.Second/4) == nil {
				t.Propose(&wire.Fact{Kind: &wire.Fact_Novel{Novel: true}})
			}
		}()`},
}

// buildNext builds that program, from this tree under an overlay.
func buildNext(t *testing.T) string {
	dir, sources, replace := t.TempDir(), nextMessages(t), map[string]string{}
	for _, edit := range nextRelease {
		source, err := os.ReadFile(harness.SourcePath(t, edit.file))
		if err != nil || !strings.Contains(string(source), edit.after) {
			t.Fatalf("%s lacks %q: %v", edit.file, edit.after, err)
		}
		sources[edit.file] = strings.Replace(string(source), edit.after, edit.after+edit.insert, 1)
	}
	for file, source := range sources {
		path := filepath.Join(dir, fmt.Sprint(len(replace)))
		replace[harness.SourcePath(t, file)] = path
		harness.Check(t, os.WriteFile(path, []byte(source), 0o600))
	}
	overlay, err := json.Marshal(struct{ Replace map[string]string }{replace})
	harness.Check(t, err)
	harness.Check(t, os.WriteFile(dir+"/overlay", overlay, 0o600))
	build := exec.Command("go", "build", "-buildvcs=false", "-overlay", dir+"/overlay", "-o", dir, "./cmd/quarry")
	build.Dir = harness.SourcePath(t, ".")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building the next release: %v\n%s", err, output)
	}
	return dir + "/quarry"
}

// nextMessages returns its generated code, by path.
func nextMessages(t *testing.T) map[string]string {
	request := &pluginpb.CodeGeneratorRequest{}
	describe(wire.File_fact_proto, request)
	for _, file := range request.GetProtoFile() {
		for _, message := range file.GetMessageType() {
			if name := message.GetName(); name == "Fact" || name == "BuildRequest" {
				addNovel(message)
				request.FileToGenerate = append(request.FileToGenerate, file.GetName())
			}
		}
	}
	plugin, err := protogen.Options{}.New(request)
	harness.Check(t, err)
	sources := map[string]string{}
	for _, name := range request.GetFileToGenerate() {
		source, err := generator.GenerateFile(plugin, plugin.FilesByPath[name]).Content()
		harness.Check(t, err)
		sources["internal/wire/"+strings.TrimSuffix(name, ".proto")+".pb.go"] = string(source)
	}
	return sources
}

func describe(file protoreflect.FileDescriptor, request *pluginpb.CodeGeneratorRequest) {
	for i := range file.Imports().Len() {
		describe(file.Imports().Get(i).FileDescriptor, request)
	}
	same := func(other *descriptorpb.FileDescriptorProto) bool { return other.GetName() == file.Path() }
	if !slices.ContainsFunc(request.GetProtoFile(), same) {
		request.ProtoFile = append(request.ProtoFile, protodesc.ToFileDescriptorProto(file))
	}
}

func addNovel(message *descriptorpb.DescriptorProto) {
	field := &descriptorpb.FieldDescriptorProto{
		Name: new("novel"), Number: new(int32(9999)), Options: &descriptorpb.FieldOptions{},
		Type:  descriptorpb.FieldDescriptorProto_TYPE_BOOL.Enum(),
		Label: descriptorpb.FieldDescriptorProto_LABEL_OPTIONAL.Enum(),
	}
	proto.SetExtension(field.GetOptions(), wire.E_Since, int32(version.Protocol+1))
	at := 0
	if message.GetName() == "Fact" { // the fields of a oneof must be adjacent
		field.OneofIndex = new(int32(0))
		at = slices.IndexFunc(message.GetField(), func(f *descriptorpb.FieldDescriptorProto) bool {
			return f.OneofIndex != nil
		})
	}
	message.Field = slices.Insert(message.Field, at, field)
}
