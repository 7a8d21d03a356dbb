package message_test

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// notSent are the fields that a lease sets, and those that only the Encoder reads.
var notSent = []string{
	"Task.Nice", "Task.SetAside", "Task.Guessed", "Task.Unhurried", "Task.Sample", "Task.Usual", "Task.FetchFrom",
	"Requests.Released", "Requests.ReleasedGroups",
}

// fill gives every field a value of its own, so that the test covers fields that are added later.
func fill(value reflect.Value, next *int) {
	*next++
	switch kind := value.Type(); {
	case kind == reflect.TypeFor[time.Time]():
		value.Set(reflect.ValueOf(time.UnixMicro(int64(*next))))
	case kind == reflect.TypeFor[time.Duration]():
		value.SetInt(int64(*next) * int64(time.Microsecond))
	case kind == reflect.TypeFor[step.Mask]():
		value.SetUint(1) // the only member
	case kind == reflect.TypeFor[wire.Priority]():
		value.SetInt(int64(wire.Batch)) // a decoder takes no number that is no priority
	case value.CanInt():
		value.SetInt(int64(*next%100 + 1))
	case value.CanUint():
		value.SetUint(uint64(*next%100 + 1))
	case kind.Kind() == reflect.Bool:
		value.SetBool(true)
	case kind.Kind() == reflect.String:
		value.SetString(fmt.Sprint("text ", *next))
	case kind.Kind() == reflect.Pointer:
		value.Set(reflect.New(kind.Elem()))
		fill(value.Elem(), next)
	case kind.Kind() == reflect.Slice:
		value.Set(reflect.MakeSlice(kind, 1, 1))
		fill(value.Index(0), next)
	case kind.Kind() == reflect.Array:
		fill(value.Index(0), next)
	case kind.Kind() == reflect.Struct:
		for field := range kind.Fields() {
			if field.IsExported() && !slices.Contains(notSent, kind.Name()+"."+field.Name) {
				fill(value.FieldByIndex(field.Index), next)
			}
		}
	}
}

func sent[M proto.Message](t *testing.T, message, copied M) M {
	t.Helper()
	data, err := proto.Marshal(message)
	if err == nil {
		err = proto.Unmarshal(data, copied)
	}
	if err != nil {
		t.Fatal(err)
	}
	return copied
}

func TestEveryFieldCrossesANetwork(t *testing.T) {
	var requests *message.Requests
	var answers *message.Answers
	fill(reflect.ValueOf(&requests).Elem(), new(int))
	fill(reflect.ValueOf(&answers).Elem(), new(int))
	check := func(want, got any, err error) {
		t.Helper()
		before, _ := json.Marshal(want)
		if after, _ := json.Marshal(got); err != nil || len(before) == 0 || string(before) != string(after) {
			t.Errorf("sent %s\n got %s: %v", before, after, err)
		}
	}
	gotRequests, err := new(message.Decoder).Decode(sent(t, new(message.Encoder).Encode(requests), new(wire.CellRequests)))
	check(requests, gotRequests, err)
	gotAnswers, err := message.ToAnswers(sent(t, answers.Wire(), new(wire.CellAnswers)))
	check(answers, gotAnswers, err)
}

func TestATaskIsSentOnceUntilItIsReleased(t *testing.T) {
	task := &step.Task{Name: "shared"}
	wanting := []message.BuildUpdate{{Build: "a", Wants: []step.Want{{Task: task}}}, {Build: "b", Wants: []step.Want{{Task: task}}}}
	var encoder message.Encoder
	var decoder message.Decoder
	var last *step.Task
	for i, test := range []struct {
		message.Requests
		tasks int
	}{
		{message.Requests{}, 1},
		{message.Requests{Released: []*step.Task{task}}, 0},
		{message.Requests{}, 1},
		{message.Requests{}, 0},
	} {
		test.Builds = wanting
		encoded := encoder.Encode(&test.Requests)
		got, err := decoder.Decode(encoded)
		if err != nil || len(encoded.GetTasks()) != test.tasks {
			t.Fatalf("message %d has %d tasks: %v", i, len(encoded.GetTasks()), err)
		}
		first, second := got.Builds[0].Wants[0].Task, got.Builds[1].Wants[0].Task
		if first != second || (first == last) != (test.tasks == 0) {
			t.Errorf("message %d does not share its task as it was sent", i)
		}
		last = first
	}
	released := &wire.CellRequests{Builds: []*wire.BuildWants{{Wants: &wire.Wants{Tasks: []uint64{0}, Remaining: []int64{0}}}}}
	if _, err := decoder.Decode(released); err == nil {
		t.Error("the decoder has kept a task that was released")
	}
}

func TestAnAnswerIsSentOnceForAllBuilds(t *testing.T) {
	shared := []*step.Answer{{ID: step.ID{1}}}
	encoded := (&message.Answers{Deliveries: []message.Delivery{{Build: "a", Answers: shared}, {Build: "b", Answers: shared}}}).Wire()
	got, err := message.ToAnswers(encoded)
	if err != nil || len(encoded.GetAnswers()) != 1 || got.Deliveries[0].Answers[0] != got.Deliveries[1].Answers[0] {
		t.Fatalf("%v: %v", encoded, err)
	}
	encoded.Answers = nil
	if _, err := message.ToAnswers(encoded); err == nil {
		t.Error("a delivery of an answer that the message lacks was taken")
	}
}

func TestAGroupIsSentOnceWithTheMembersThatAreWanted(t *testing.T) {
	group := &step.Group{}
	for i := range 4 {
		group.Wants = append(group.Wants, step.Want{Task: &step.Task{Name: fmt.Sprint(i)}})
	}
	var encoder message.Encoder
	var decoder message.Decoder
	var last *step.Group
	for i, test := range []struct {
		mask          step.Mask
		released      bool
		groups, tasks int
	}{{0b0101, false, 1, 2}, {0b0100, false, 0, 0}, {0b1100, false, 1, 1}, {0b1001, true, 0, 0}, {0b0001, false, 1, 0}} {
		wanted := []step.GroupWant{{Group: group, Mask: test.mask}}
		requests := &message.Requests{Builds: []message.BuildUpdate{{Groups: wanted}}}
		if test.released {
			requests.ReleasedGroups = []*step.Group{group}
		}
		encoded := encoder.Encode(requests)
		got, err := decoder.Decode(encoded)
		if err != nil || len(encoded.GetGroups()) != test.groups || len(encoded.GetTasks()) != test.tasks {
			t.Fatalf("message %d is %v: %v", i, encoded, err)
		}
		g := got.Builds[0].Groups[0]
		if g.Mask != test.mask || (g.Group == last) != (test.groups == 0) {
			t.Fatalf("message %d gives %+v", i, g)
		}
		for place := range g.Mask.Places {
			if name := g.Group.Wants[place].Name; name != fmt.Sprint(place) {
				t.Errorf("message %d has member %s in place %d", i, name, place)
			}
		}
		last = g.Group
	}
}

func TestASumOfRepliesLeavesItsPartsAsTheyAre(t *testing.T) {
	part := message.BuildReply{Timing: &wire.Timing{Run: 3}}
	var sum message.BuildReply
	sum.Add(part)
	sum.Add(part)
	if sum.Timing.GetRun() != 6 || part.Timing.GetRun() != 3 {
		t.Errorf("the sum is %v, and the part %v", sum.Timing, part.Timing)
	}
}
