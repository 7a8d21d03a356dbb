package message_test

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/cell/message"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// notSent are the fields that a lease sets, and those that only the Encoder reads.
var notSent = []string{
	"Task.Nice", "Task.SetAside", "Task.Guessed", "Task.Unhurried", "Task.Sample", "Task.Usual", "Task.FetchFrom",
	"Requests.Released",
}

// fill gives every field a value of its own, so that the test covers fields that are added later.
func fill(value reflect.Value, next *int) {
	*next++
	switch kind := value.Type(); {
	case kind == reflect.TypeFor[time.Time]():
		value.Set(reflect.ValueOf(time.UnixMicro(int64(*next))))
	case kind == reflect.TypeFor[time.Duration]():
		value.SetInt(int64(*next) * int64(time.Microsecond))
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
