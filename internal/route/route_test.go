package route_test

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/route"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func compile(file string) *step.Command {
	return &step.Command{Platform: step.DefaultPlatform, CPUs: 1, Timeout: time.Hour, Run: []string{"cc", "-c", file}}
}

// identity is that of a step with this command, on some inputs and some image.
func identity(command step.EncodedCommand) step.ID {
	task := &step.Task{Command: command, Image: content.Sum([]byte("image"))}
	if action := command.Action(); action != nil {
		return task.ActionID(action.Key)
	}
	return step.Identify(command, content.Sum([]byte("inputs")), task.Image)
}

// change gives another value to something that has no fields.
func change(value reflect.Value) {
	switch value.Kind() {
	case reflect.Bool:
		value.SetBool(!value.Bool())
	case reflect.String:
		value.SetString(value.String() + "x")
	case reflect.Slice:
		value.Set(reflect.Append(value, reflect.Zero(value.Type().Elem())))
	case reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
	case reflect.Array:
		change(value.Index(0))
	case reflect.Uint8:
		value.SetUint(value.Uint() + 1)
	default:
		value.SetInt(value.Int() + 1)
	}
}

// eachField visits all fields of a struct, and those of any that it points to.
func eachField(value reflect.Value, path string, visit func(path string, field reflect.Value)) {
	switch {
	case value.Kind() == reflect.Pointer && !value.IsNil():
		eachField(value.Elem(), path, visit)
	case value.Kind() == reflect.Struct:
		for i := range value.NumField() {
			eachField(value.Field(i), path+"."+value.Type().Field(i).Name, visit)
		}
	default:
		visit(path, value)
	}
}

// It changes each field of a command in turn, so it also covers any that is added later.
func TestEqualIdentitiesHaveOneRoute(t *testing.T) {
	plain, workspace, action := compile("a.c"), compile("a.c"), compile("a.c")
	workspace.Workspace, action.Action = new(step.Workspace), new(step.Action)
	for kind, command := range map[string]*step.Command{"plain": plain, "workspace": workspace, "action": action} {
		before := command.Encode()
		var unidentified []string
		eachField(reflect.ValueOf(command), "", func(path string, field reflect.Value) {
			old := reflect.ValueOf(field.Interface())
			defer field.Set(old)
			change(field)
			switch after := command.Encode(); {
			case identity(after) != identity(before):
			case route.Of(after) != route.Of(before):
				t.Errorf("of a %s step, %s is no part of the identity, and changes the route", kind, path)
			case after != before:
				unidentified = append(unidentified, path)
			}
		})
		if !slices.Contains(unidentified, ".Handling.Memory") ||
			kind == "action" && !slices.Contains(unidentified, ".Traits.Action.Asker") {
			t.Errorf("of a %s step, only %v made another command with the same identity", kind, unidentified)
		}
	}
}

// If these change, schedulers of two releases send one step to two cells.
func TestKeysNeverChange(t *testing.T) {
	action := compile("a.c")
	action.Action = &step.Action{Key: content.Sum([]byte("key"))}
	got := fmt.Sprintf("%x %x", route.Of(compile("a.c").Encode()), route.Of(action.Encode()))
	if want := "cb141391c77e2869 cb144bdbb8c6630b"; got != want {
		t.Errorf("the keys are %s, want %s", got, want)
	}
}

func TestCommandsAreSpreadEvenly(t *testing.T) {
	const each = 2000
	for _, cells := range []int{1, 2, 3, 12} {
		var commands []step.EncodedCommand
		for i := range each * cells {
			command := compile(fmt.Sprint(i, ".c"))
			if i%2 == 0 {
				command = compile("a.c")
				command.Action = &step.Action{Key: content.Sum(fmt.Append(nil, i))}
			}
			commands = append(commands, command.Encode())
		}
		parts := route.Split(route.Even(cells), commands, func(c step.EncodedCommand) *step.Task {
			return &step.Task{Command: c}
		})
		if len(parts) != cells || len(slices.Concat(parts...)) != len(commands) {
			t.Fatalf("%d cells gave %d parts, of %d commands", cells, len(parts), len(slices.Concat(parts...)))
		}
		for cell, part := range parts {
			if len(part) < each*9/10 || len(part) > each*11/10 {
				t.Errorf("cell %d of %d has %d commands, want about %d", cell, cells, len(part), each)
			}
		}
	}
}

// cellsOf returns the cells of many steps, which have one command or each their own.
func cellsOf(table route.Table, platform string, alike bool) []int {
	cells := map[int]bool{}
	for i := range 200 {
		command := compile(fmt.Sprint(i, ".c"))
		if alike {
			command = compile("a.c")
		}
		command.Platform = platform
		cells[table.Cell(&step.Task{ID: content.Sum(fmt.Append(nil, i)), Command: command.Encode()})] = true
	}
	return slices.Sorted(maps.Keys(cells))
}

func TestAPlatformsStepsGoOnlyToItsCells(t *testing.T) {
	table := route.FromWire(&wire.CellTable{Cells: 4, Platforms: []*wire.PlatformCells{
		{Name: "large", First: 2, Count: 3}, {Name: "small", First: 1, Count: 1},
	}})
	for platform, want := range map[string][]int{"large": {0, 2, 3}, "small": {1}, "unlisted": {0}} {
		if got := cellsOf(table, platform, false); !slices.Equal(got, want) {
			t.Errorf("the steps of %q go to the cells %v, want %v", platform, got, want)
		}
	}
}

func TestASpreadCommandGoesByIdentityAndLosesItsHints(t *testing.T) {
	listed, hints := route.Even(3).Wire(), []step.Upcoming{{Command: compile("a.c").Encode()}}
	for _, want := range []struct{ cells, hints int }{{1, 1}, {3, 0}} {
		table := route.FromWire(listed)
		cells, kept := cellsOf(table, step.DefaultPlatform, true), slices.Concat(route.SplitHints(table, hints)...)
		if len(cells) != want.cells || len(kept) != want.hints {
			t.Errorf("with %v, the steps go to the cells %v, with %d hints", listed, cells, len(kept))
		}
		listed.Spread = []uint64{uint64(route.Of(hints[0].Command))}
	}
}
