package gateway

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

// maxCommandBytes bounds an Action and a Command.
const maxCommandBytes = 8 << 20

// A job is an action in Quarry's terms. Its command lacks the key.
type job struct {
	command    step.Command
	inputs     []content.Mount
	pin        content.Entry           // if its image is named by one
	messages   []content.Ref           // its Action and its Command
	kinds      map[string]content.Kind // of its outputs, by path, if it declares them
	doNotCache bool
}

func (j *job) form() form { return form{pin: j.pin, typed: len(j.kinds) > 0} }

func (g *gateway) readMessage(ctx context.Context, ref content.Ref, message proto.Message) error {
	kind := message.ProtoReflect().Descriptor().Name()
	if ref.Size > maxCommandBytes {
		return invalid("the %s has more than %d MiB", kind, maxCommandBytes>>20)
	}
	data, err := g.blobs.readOne(content.Replacing(ctx), ref)
	if err != nil {
		return err
	} else if err := proto.Unmarshal(data, message); err != nil {
		return invalid("%s is no %s: %v", ref.Digest, kind, err)
	}
	return nil
}

// load reads and checks an action.
func (g *gateway) load(ctx context.Context, ref content.Ref) (*job, error) {
	action, command := new(repb.Action), new(repb.Command)
	if err := g.readMessage(ctx, ref, action); isMissing(err) {
		return nil, errMissing([]content.Ref{ref})
	} else if err != nil {
		return nil, err
	}
	commandRef, badCommand := toRef(action.GetCommandDigest())
	root, badRoot := toRef(action.GetInputRootDigest())
	if err := cmp.Or(badCommand, badRoot); err != nil {
		return nil, err
	}
	if err := g.readMessage(ctx, commandRef, command); isMissing(err) {
		return nil, g.listMissing(ctx, root, []content.Ref{commandRef})
	} else if err != nil {
		return nil, err
	}
	j, err := translate(action, command, root, g.lookout.now().roots)
	if status.Code(err) == codes.FailedPrecondition { // its image may just have been pinned
		var latest *outlook
		if latest, err = g.lookout.since(ctx, time.Now()); err == nil {
			j, err = translate(action, command, root, latest.roots)
		}
	}
	if err != nil {
		return nil, err
	}
	j.messages = []content.Ref{ref, commandRef}
	return j, nil
}

//nolint:staticcheck // clients of versions 2.0 and 2.1 have only the fields that are now deprecated
func translate(action *repb.Action, command *repb.Command, root content.Ref, pins []content.Entry) (*job, error) {
	if asked := command.GetOutputNodeProperties(); len(asked) > 0 {
		return nil, invalid("the output node property %.200q is unknown: outputs have none", asked[0])
	}
	paths := slices.Clone(command.GetOutputPaths())
	if len(paths) == 0 {
		paths = slices.Concat(command.GetOutputFiles(), command.GetOutputDirectories())
	}
	for i := range paths {
		paths[i] = cmp.Or(paths[i], ".")
	}
	j := &job{doNotCache: action.GetDoNotCache(), inputs: []content.Mount{{Path: ".", Node: content.Tree(root)}}}
	if len(command.GetOutputPaths()) == 0 {
		j.kinds = map[string]content.Kind{}
		for i, path := range paths {
			kind := content.KindFile
			if i >= len(command.GetOutputFiles()) {
				kind = content.KindDirectory
			}
			if cmp.Or(j.kinds[path], kind) != kind {
				return nil, invalid("the output %.300q is declared as both a file and a directory", path)
			}
			j.kinds[path] = kind
		}
	}
	j.command = step.Command{
		Platform: step.DefaultPlatform, CPUs: step.DefaultCPUs, Run: command.GetArguments(),
		Timeout: cmp.Or(action.GetTimeout().AsDuration(), step.DefaultTimeout),
		Traits:  step.Traits{Action: &step.Action{Dir: cmp.Or(command.GetWorkingDirectory(), "."), Paths: paths}},
	}
	env := map[string]string{}
	for _, variable := range command.GetEnvironmentVariables() {
		if _, repeated := env[variable.GetName()]; repeated {
			return nil, invalid("the environment has %.200q twice", variable.GetName())
		}
		env[variable.GetName()] = variable.GetValue()
	}
	for _, name := range slices.Sorted(maps.Keys(env)) {
		j.command.Env = append(j.command.Env, step.Variable{Name: name, Value: env[name]})
	}
	properties := action.GetPlatform().GetProperties()
	if len(properties) == 0 {
		properties = command.GetPlatform().GetProperties()
	}
	values := map[string]string{}
	for _, property := range properties {
		name, value := property.GetName(), property.GetValue()
		if earlier, repeated := values[strings.ToLower(name)]; repeated && earlier != value {
			return nil, invalid("the platform property %.200q has two values", name)
		}
		values[strings.ToLower(name)] = value
		if err := j.obey(name, value, pins); err != nil {
			return nil, err
		}
	}
	if err := recipe.CheckAction(&j.command); err != nil {
		return nil, invalid("%.2000s", err.Error())
	}
	return j, nil
}

// obey takes a platform property.
func (j *job) obey(name, value string, pins []content.Entry) (err error) {
	switch strings.ToLower(name) {
	case "pool":
		j.command.Platform = cmp.Or(value, step.DefaultPlatform)
	case "osfamily":
		if !strings.EqualFold(value, "linux") {
			return invalid("the platform property %s is %.200q, but builders run Linux", name, value)
		}
	case "cpus":
		j.command.CPUs, err = strconv.Atoi(value)
	case "memory":
		j.command.Memory, err = recipe.ParseMemory(value)
	case "container-image":
		image, stored := recipe.ParseStored(value)
		if pinned := content.Find(pins, value); !stored && pinned != nil {
			image, stored, j.pin = *pinned, true, content.Entry{Name: value, Node: *pinned}
		}
		if !stored || image.Kind != content.KindDirectory {
			return status.Errorf(codes.FailedPrecondition,
				"the container-image %.300q is unknown: store it with 'quarry put', and pin it under that name", value)
		}
		j.inputs = append(j.inputs[:1], content.Mount{Path: content.ImagePath, Node: image})
	default:
		return invalid("the platform property %.200q is unknown: "+
			"there are Pool, container-image, cpus, memory and OSFamily", name)
	}
	if err != nil {
		return invalid("the platform property %s: %.300s", name, err.Error())
	}
	return nil
}
