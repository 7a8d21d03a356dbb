package message

import (
	"errors"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// This file encodes wants and their answers. Most are shared by many builds, so a stream carries each task once, and
// a message each answer. They are shared again at the other end.

// sentTasks numbers the tasks that a stream has carried, until they are released.
type sentTasks struct {
	numbers map[*step.Task]uint64
	count   uint64
}

// encode adds the tasks that are new to message.
func (s *sentTasks) encode(wants []step.Want, message *wire.CellRequests) *wire.Wants {
	if len(wants) == 0 {
		return nil
	}
	if s.numbers == nil {
		s.numbers = map[*step.Task]uint64{}
	}
	encoded := &wire.Wants{
		Tasks: make([]uint64, len(wants)), Remaining: make([]int64, len(wants)), AbsentAt: wants[0].AbsentAt,
	}
	for i, want := range wants {
		number, sent := s.numbers[want.Task]
		if !sent {
			number, s.numbers[want.Task] = s.count, s.count
			s.count, message.Tasks = s.count+1, append(message.Tasks, wire.FromTask(want.Task))
		}
		encoded.Tasks[i], encoded.Remaining[i] = number, want.Remaining.Microseconds()
		encoded.AbsentAt = min(encoded.GetAbsentAt(), want.AbsentAt)
	}
	return encoded
}

func (s *sentTasks) release(requests *Requests, message *wire.CellRequests) {
	for _, task := range requests.Released {
		if number, sent := s.numbers[task]; sent {
			message.Released = append(message.Released, number)
			delete(s.numbers, task)
		}
	}
}

// receivedTasks is the other end's copy of a sentTasks.
type receivedTasks struct {
	byNumber map[uint64]*step.Task
	count    uint64
}

var (
	errBadWant  = errors.New("an owner wants a task that it has not sent")
	errBadPlace = errors.New("a cell's message names a part that it lacks")
)

func (r *receivedTasks) add(message *wire.CellRequests) {
	if r.byNumber == nil {
		r.byNumber = map[uint64]*step.Task{}
	}
	for _, task := range message.GetTasks() {
		r.byNumber[r.count] = wire.ToTask(task)
		r.count++
	}
}

func (r *receivedTasks) decode(encoded *wire.Wants) ([]step.Want, error) {
	if encoded == nil {
		return nil, nil
	}
	wants := make([]step.Want, len(encoded.GetTasks()))
	for i, number := range encoded.GetTasks() {
		task := r.byNumber[number]
		if task == nil || i >= len(encoded.GetRemaining()) {
			return nil, errBadWant
		}
		wants[i] = step.Want{Task: task, Remaining: wire.Micros(encoded.GetRemaining()[i]), AbsentAt: encoded.GetAbsentAt()}
	}
	return wants, nil
}

func (r *receivedTasks) release(message *wire.CellRequests) {
	for _, number := range message.GetReleased() {
		delete(r.byNumber, number)
	}
}

func (e *Encoder) encodeBuild(update *BuildUpdate, message *wire.CellRequests) *wire.BuildWants {
	encoded := &wire.BuildWants{
		Build: update.Build, Restating: update.Restating, Wants: e.tasks.encode(update.Wants, message),
		Upcoming: wire.FromUpcoming(update.Upcoming), Rest: uint32(update.Rest), Left: uint32(update.Left),
	}
	e.encodeGroups(update.Groups, encoded, message)
	return encoded
}

func (d *Decoder) decodeBuild(encoded *wire.BuildWants) (BuildUpdate, error) {
	groups, err := d.groups.decode(encoded)
	if err != nil {
		return BuildUpdate{}, err
	}
	wants, err := d.tasks.decode(encoded.GetWants())
	return BuildUpdate{
		Build: encoded.GetBuild(), Restating: encoded.GetRestating(), Wants: wants, Groups: groups,
		Upcoming: wire.ToUpcoming(encoded.GetUpcoming()), Rest: Rest(encoded.GetRest()), Left: int(encoded.GetLeft()),
	}, err
}

// A sharing lists the things of one message, each once however often it is named.
type sharing[T comparable, Encoded any] struct {
	encode func(T) Encoded
	places map[T]uint32
	list   []Encoded
}

func newSharing[T comparable, Encoded any](encode func(T) Encoded) *sharing[T, Encoded] {
	return &sharing[T, Encoded]{encode: encode, places: map[T]uint32{}}
}

func (s *sharing[T, Encoded]) placesOf(things []T) []uint32 {
	places := make([]uint32, len(things))
	for i, thing := range things {
		place, listed := s.places[thing]
		if !listed {
			place, s.places[thing], s.list = uint32(len(s.list)), uint32(len(s.list)), append(s.list, s.encode(thing))
		}
		places[i] = place
	}
	return places
}

// pick undoes placesOf.
func pick[T any](list []T, places []uint32) ([]T, error) {
	if len(places) == 0 {
		return nil, nil
	}
	things := make([]T, len(places))
	for i, place := range places {
		if int(place) >= len(list) {
			return nil, errBadPlace
		}
		things[i] = list[place]
	}
	return things, nil
}

func encodeDeliveries(a *Answers, message *wire.CellAnswers) {
	answers := newSharing(wire.FromAnswer)
	for _, d := range a.Deliveries {
		delivery := &wire.CellDelivery{Build: []byte(d.Build), Answers: answers.placesOf(d.Answers)}
		message.Deliveries = append(message.Deliveries, delivery)
	}
	for _, d := range a.Guessed {
		message.Guessed = append(message.Guessed, &wire.CellDelivery{Guess: d.Guess, Answers: answers.placesOf(d.Answers)})
	}
	message.Answers = answers.list
}

func decodeDeliveries(message *wire.CellAnswers, a *Answers) error {
	all := make([]*step.Answer, len(message.GetAnswers()))
	for i, answer := range message.GetAnswers() {
		all[i] = wire.ToAnswer(answer)
	}
	for _, d := range message.GetDeliveries() {
		answers, err := pick(all, d.GetAnswers())
		if err != nil {
			return err
		}
		a.Deliveries = append(a.Deliveries, Delivery{Build: string(d.GetBuild()), Answers: answers})
	}
	for _, d := range message.GetGuessed() {
		answers, err := pick(all, d.GetAnswers())
		if err != nil {
			return err
		}
		a.Guessed = append(a.Guessed, GuessDelivery{Guess: d.GetGuess(), Answers: answers})
	}
	return nil
}
