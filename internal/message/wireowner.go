package message

import (
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// This file encodes the messages between an owner and a cell on another scheduler. Durations keep their microseconds.

// An Encoder writes the Requests of one stream. Its zero value is ready.
type Encoder struct {
	tasks  sentTasks
	groups sentGroups
}

// Encode returns the stream's next message.
func (e *Encoder) Encode(r *Requests) *wire.CellRequests {
	message := &wire.CellRequests{Applied: r.Applied, Followed: r.Followed}
	for i := range r.Builds {
		message.Builds = append(message.Builds, e.encodeBuild(&r.Builds[i], message))
	}
	for _, in := range r.Invocations {
		message.Invocations = append(message.Invocations, &wire.InvocationWants{
			Id: []byte(in.ID), User: []byte(in.User), Name: []byte(in.Name), Want: wire.FromTask(in.Want),
			Resumed: in.Resumed, Withdrawn: wire.FromDigests(in.Withdrawn), Ended: in.Ended, Priority: in.Priority,
		})
	}
	for _, g := range r.Guesses {
		message.Guesses = append(message.Guesses, &wire.GuessWants{
			Guess: g.Guess, User: []byte(g.User), Wants: e.tasks.encode(g.Wants, message), Ended: g.Ended,
		})
	}
	message.Audits = each(r.Audits, fromAudits)
	for _, q := range r.Questions {
		message.Questions = append(message.Questions, FromQuestion(q))
	}
	e.tasks.release(r, message)
	e.groups.release(r, message)
	return message
}

// A Decoder reads what one Encoder wrote. Its zero value is ready.
type Decoder struct {
	tasks  receivedTasks
	groups receivedGroups
}

// Decode takes the stream's next message. After an error the stream must end.
func (d *Decoder) Decode(message *wire.CellRequests) (*Requests, error) {
	r := &Requests{Seen: Seen{message.GetApplied()}, Followed: message.GetFollowed()}
	d.tasks.add(message)
	if err := d.addGroups(message); err != nil {
		return nil, err
	}
	for _, encoded := range message.GetBuilds() {
		update, err := d.decodeBuild(encoded)
		if err != nil {
			return nil, err
		}
		r.Builds = append(r.Builds, update)
	}
	for _, in := range message.GetInvocations() {
		r.Invocations = append(r.Invocations, InvocationUpdate{
			ID: string(in.GetId()), User: string(in.GetUser()), Name: string(in.GetName()), Want: wire.ToTask(in.GetWant()),
			Resumed: in.GetResumed(), Withdrawn: wire.ToDigests(in.GetWithdrawn()), Ended: in.GetEnded(),
			Priority: min(max(in.GetPriority(), wire.Batch), wire.Normal),
		})
	}
	for _, g := range message.GetGuesses() {
		wants, err := d.tasks.decode(g.GetWants())
		if err != nil {
			return nil, err
		}
		r.Guesses = append(r.Guesses, GuessUpdate{Guess: g.GetGuess(), User: string(g.GetUser()), Wants: wants, Ended: g.GetEnded()})
	}
	r.Audits = each(message.GetAudits(), toAudits)
	for _, q := range message.GetQuestions() {
		r.Questions = append(r.Questions, ToQuestion(q))
	}
	d.tasks.release(message)
	d.groups.release(message)
	return r, nil
}

// Wire returns the answers as they are sent.
func (a *Answers) Wire() *wire.CellAnswers {
	message := &wire.CellAnswers{Applied: a.Applied}
	message.Previews = each(a.Previews, func(p Preview) *wire.RecipePreview {
		return &wire.RecipePreview{Build: p.Build, Id: p.ID[:], Recipe: wire.FromRef(p.Recipe)}
	})
	encodeDeliveries(a, message)
	starts := newSharing(func(s *step.Start) *wire.StepStart { return &wire.StepStart{Id: s.ID[:], Builder: s.Builder} })
	for _, b := range a.Activities {
		message.Activities = append(message.Activities, &wire.BuildActivity{
			Build: b.Build, Running: int64(b.Running), Storing: int64(b.Storing), Starts: starts.placesOf(b.Starts),
		})
	}
	message.Starts = starts.list
	for _, reply := range a.Replies {
		message.Replies = append(message.Replies, FromReply(reply))
	}
	return message
}

// ToAnswers undoes Wire.
func ToAnswers(message *wire.CellAnswers) (*Answers, error) {
	a := &Answers{Seen: Seen{message.GetApplied()}}
	a.Previews = each(message.GetPreviews(), func(p *wire.RecipePreview) Preview {
		return Preview{p.GetBuild(), step.Preview{ID: wire.ToDigest(p.GetId()), Recipe: wire.ToRef(p.GetRecipe())}}
	})
	if err := decodeDeliveries(message, a); err != nil {
		return nil, err
	}
	all := make([]*step.Start, len(message.GetStarts()))
	for i, s := range message.GetStarts() {
		all[i] = &step.Start{ID: wire.ToDigest(s.GetId()), Builder: s.GetBuilder()}
	}
	for _, b := range message.GetActivities() {
		starts, err := pick(all, b.GetStarts())
		if err != nil {
			return nil, err
		}
		a.Activities = append(a.Activities, Activity{
			Build: b.GetBuild(), Running: int(b.GetRunning()), Storing: int(b.GetStoring()), Starts: starts,
		})
	}
	for _, reply := range message.GetReplies() {
		a.Replies = append(a.Replies, ToReply(reply))
	}
	return a, nil
}

// FromQuestion converts a question.
func FromQuestion(numbered Numbered[BuildQuestion]) *wire.CellQuestion {
	q := numbered.Body
	return &wire.CellQuestion{
		Serial: numbered.Serial, Build: q.Build, Topic: uint32(q.Topic), Step: q.Step[:],
		Builder: q.Builder, Lease: q.Lease, Offset: q.Offset,
	}
}

// ToQuestion converts a question.
func ToQuestion(q *wire.CellQuestion) Numbered[BuildQuestion] {
	return Numbered[BuildQuestion]{q.GetSerial(), BuildQuestion{
		Build: q.GetBuild(), Topic: BuildTopic(q.GetTopic()), Step: wire.ToDigest(q.GetStep()),
		Builder: q.GetBuilder(), Lease: q.GetLease(), Offset: q.GetOffset(),
	}}
}

// FromReply converts a reply.
func FromReply(numbered Numbered[BuildReply]) *wire.CellReply {
	r := numbered.Body
	reply := &wire.CellReply{
		Serial: numbered.Serial, Running: int64(r.Running), Storing: int64(r.Storing), Obstacles: r.Obstacles,
		Timing: r.Timing, Builder: r.Builder, Lease: r.Lease, Excerpt: r.Excerpt,
		Retrying: wire.FromDigests(r.Retrying), Unsure: r.Unsure,
	}
	for _, s := range r.Steps {
		reply.Steps = append(reply.Steps, &wire.RunningStep{
			Id: s.ID[:], Name: []byte(s.Name), Run: wire.FromRun(&s.Run), Storing: s.Storing, Overdue: s.Overdue,
		})
	}
	return reply
}

// ToReply converts a reply.
func ToReply(r *wire.CellReply) Numbered[BuildReply] {
	reply := BuildReply{
		Running: int(r.GetRunning()), Storing: int(r.GetStoring()), Obstacles: r.GetObstacles(), Timing: r.GetTiming(),
		Builder: r.GetBuilder(), Lease: r.GetLease(), Excerpt: r.GetExcerpt(),
		Retrying: wire.ToDigests(r.GetRetrying()), Unsure: r.GetUnsure(),
	}
	for _, s := range r.GetSteps() {
		running := Running{ID: wire.ToDigest(s.GetId()), Name: string(s.GetName()), Storing: s.GetStoring(), Overdue: s.GetOverdue()}
		if run := wire.ToRun(s.GetRun()); run != nil {
			running.Run = *run
		}
		reply.Steps = append(reply.Steps, running)
	}
	return Numbered[BuildReply]{r.GetSerial(), reply}
}
