package wire

import (
	"time"

	"github.com/quarrylabs/quarry/internal/step"
)

// FromTask converts a task as it is wanted, and so without what a lease sets. It takes nil too.
func FromTask(task *step.Task) *Task {
	if task == nil {
		return nil
	}
	encoded := &Task{
		Id: task.ID[:], Name: []byte(task.Name), Route: []byte(task.Route), Command: []byte(task.Command),
		Image: task.Image[:], Inputs: FromMounts(task.Inputs), Families: FromDigests(task.Families),
		Generation: task.Generation, Rerun: task.Rerun, Tentative: task.Tentative,
	}
	if task.Against != (step.ID{}) {
		encoded.Against = task.Against[:]
	}
	return encoded
}

// ToTask converts a task, or nil.
func ToTask(task *Task) *step.Task {
	if task == nil {
		return nil
	}
	return &step.Task{
		ID: ToDigest(task.GetId()), Name: string(task.GetName()), Route: string(task.GetRoute()),
		Command: step.EncodedCommand(task.GetCommand()), Image: ToDigest(task.GetImage()),
		Inputs: ToMounts(task.GetInputs()), Families: ToDigests(task.GetFamilies()), Against: ToDigest(task.GetAgainst()),
		Generation: task.GetGeneration(), Rerun: task.GetRerun(), Tentative: task.GetTentative(),
	}
}

// FromUpcoming converts hints.
func FromUpcoming(hints []step.Upcoming) []*Task {
	return convertAll(hints, func(u step.Upcoming) *Task {
		return FromTask(&step.Task{Name: u.Name, Route: u.Route, Command: u.Command, Image: u.Image, Inputs: u.Inputs})
	})
}

// ToUpcoming converts hints.
func ToUpcoming(hints []*Task) []step.Upcoming {
	return convertAll(hints, func(encoded *Task) step.Upcoming {
		t := ToTask(encoded)
		return step.Upcoming{Name: t.Name, Route: t.Route, Command: t.Command, Image: t.Image, Inputs: t.Inputs}
	})
}

// FromAudits converts audits.
func FromAudits(audits []step.Audit) []*OfferedAudit {
	return convertAll(audits, func(a step.Audit) *OfferedAudit {
		return &OfferedAudit{Task: FromTask(a.Task), Builder: a.Builder}
	})
}

// ToAudits converts audits.
func ToAudits(audits []*OfferedAudit) []step.Audit {
	return convertAll(audits, func(a *OfferedAudit) step.Audit {
		return step.Audit{Task: ToTask(a.GetTask()), Builder: a.GetBuilder()}
	})
}

// FromAnswer converts an answer, with its entry's index.
func FromAnswer(a *step.Answer) *StepAnswer {
	encoded := &StepAnswer{
		Id: a.ID[:], Entry: FromEntry(a.Entry), Failure: FromFailure(a.Failure), Missing: FromRefs(a.Missing),
		Run: FromRun(a.Run),
	}
	if a.Entry != nil {
		encoded.EntryIndex = a.Entry.Index
	}
	if a.FallbackImage != (step.ID{}) {
		encoded.FallbackImage = a.FallbackImage[:]
	}
	return encoded
}

// ToAnswer converts an answer.
func ToAnswer(a *StepAnswer) *step.Answer {
	answer := &step.Answer{
		ID: ToDigest(a.GetId()), Entry: ToEntry(a.GetEntry()), Failure: ToFailure(a.GetFailure()),
		Missing: ToRefs(a.GetMissing()), Run: ToRun(a.GetRun()), FallbackImage: ToDigest(a.GetFallbackImage()),
	}
	if answer.Entry != nil {
		answer.Entry.Index = a.GetEntryIndex()
	}
	return answer
}

// FromRun converts a run, or nil.
func FromRun(r *step.Run) *StepRun {
	if r == nil {
		return nil
	}
	encoded := &StepRun{
		Builder: r.Builder, Attempts: uint32(r.Attempts), Earlier: r.Earlier.Microseconds(), Listing: []byte(r.Listing),
		Stage: r.Stage.Microseconds(), Run: r.Run.Microseconds(), Seal: r.Seal.Microseconds(), Store: r.Store.Microseconds(),
	}
	if encoded.Failed = FromFailedAttempts(r.Failed); !r.Leased.IsZero() {
		encoded.Leased = r.Leased.UnixMicro()
	}
	return encoded
}

// FromFailedAttempts converts attempts.
func FromFailedAttempts(attempts []step.FailedAttempt) (encoded []*FailedAttempt) {
	for _, a := range attempts {
		encoded = append(encoded, &FailedAttempt{
			Number: uint32(a.Number), Builder: a.Builder, Reason: []byte(a.Reason), Log: FromRef(a.Log),
		})
	}
	return encoded
}

// ToFailedAttempts converts attempts.
func ToFailedAttempts(encoded []*FailedAttempt) (attempts []step.FailedAttempt) {
	for _, a := range encoded {
		attempts = append(attempts, step.FailedAttempt{
			Number: int(a.GetNumber()), Builder: a.GetBuilder(), Reason: string(a.GetReason()), Log: ToRef(a.GetLog()),
		})
	}
	return attempts
}

// ToRun converts a run, or nil.
func ToRun(r *StepRun) *step.Run {
	if r == nil {
		return nil
	}
	run := &step.Run{
		Builder: r.GetBuilder(), Attempts: int(r.GetAttempts()), Earlier: Micros(r.GetEarlier()),
		Stage: Micros(r.GetStage()), Run: Micros(r.GetRun()), Seal: Micros(r.GetSeal()), Store: Micros(r.GetStore()),
		Listing: string(r.GetListing()), Failed: ToFailedAttempts(r.GetFailed()),
	}
	if r.GetLeased() != 0 {
		run.Leased = time.UnixMicro(r.GetLeased())
	}
	return run
}

// Micros converts a duration.
func Micros(microseconds int64) time.Duration { return time.Duration(microseconds) * time.Microsecond }
