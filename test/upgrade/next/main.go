// Command next builds a program that stands for the next release, from this tree under an overlay.
//
// Run it in the repository's root: go run ./test/upgrade/next PROGRAM
package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	generator "google.golang.org/protobuf/cmd/protoc-gen-go/internal_gengo"
	"google.golang.org/protobuf/compiler/protogen"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/pluginpb"

	"github.com/quarrylabs/quarry/internal/version"
	"github.com/quarrylabs/quarry/internal/wire"
)

// The next release has another behaviour, a new field in a build's request, and a new fact. That adds a rule of
// quarantine which covers nothing, so that a scheduler which skipped it would show. Its leaders propose it all the
// time, with no regard for the cluster's protocol: the field's `since` alone must hold it back.
var nextRelease = []struct{ file, after, insert string }{
	{"internal/version/version.go", "const Protocol = ", "1 + "},
	{"internal/step/behaviour.go", "const Behaviour = ", "1 + "},
	{"internal/step/behaviour.go", "BehaviourAt = map[int]int{", fmt.Sprint(version.Protocol+1, ": Behaviour, ")},
	{"internal/client/submit.go", "Canary: o.Canary", `, Novel: o.Key == "novel"`},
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

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: next PROGRAM")
	}
	if err := build(os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func build(program string) error {
	sources, err := nextMessages()
	if err != nil {
		return err
	}
	for _, edit := range nextRelease {
		onDisk, err := os.ReadFile(edit.file)
		source := cmp.Or(sources[edit.file], string(onDisk))
		if err != nil || strings.Count(source, edit.after) != 1 {
			return errors.Join(err, fmt.Errorf("%s must have %q once", edit.file, edit.after))
		}
		sources[edit.file] = strings.Replace(source, edit.after, edit.after+edit.insert, 1)
	}
	dir, err := os.MkdirTemp("", "next")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	replace := map[string]string{}
	for file, source := range sources {
		replace[file] = filepath.Join(dir, fmt.Sprint(len(replace)))
		if err := os.WriteFile(replace[file], []byte(source), 0o600); err != nil {
			return err
		}
	}
	overlay, err := json.Marshal(struct{ Replace map[string]string }{replace})
	if err := errors.Join(err, os.WriteFile(dir+"/overlay", overlay, 0o600)); err != nil {
		return err
	}
	compile := exec.Command("go", "build", "-buildvcs=false", "-overlay", dir+"/overlay", "-o", program, "./cmd/quarry")
	compile.Stderr = os.Stderr
	return compile.Run()
}

// nextMessages returns its generated code, by path.
func nextMessages() (map[string]string, error) {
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
	if err != nil {
		return nil, err
	}
	sources := map[string]string{}
	for _, name := range request.GetFileToGenerate() {
		source, err := generator.GenerateFile(plugin, plugin.FilesByPath[name]).Content()
		if err != nil {
			return nil, err
		}
		sources["internal/wire/"+strings.TrimSuffix(name, ".proto")+".pb.go"] = string(source)
	}
	return sources, nil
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
