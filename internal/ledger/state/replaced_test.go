package state

import (
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func raisedTo(protocol uint32) turn {
	return turn{&wire.Fact{Kind: &wire.Fact_ProtocolRaised{ProtocolRaised: protocol}}, Recorded}
}

// aged lets time pass within the first period, which only brief builds do not outlast.
func aged(age int64) turn {
	return turn{&wire.Fact{Kind: &wire.Fact_TimePassed{TimePassed: &wire.TimePassed{Age: age}}}, Recorded}
}

// briefRetry has the key k fail, and be replaced by a build that passes and is forgotten first.
func briefRetry() (turns []turn, retryID string) {
	retry, id := again(2)
	retry.GetBuildAccepted().KeptFor = 1
	return []turn{
		{accepted("k", "ada"), Recorded}, {finished("k", step.StepFailed), Recorded},
		{retry, Recorded}, {finished(id, ""), Recorded}, aged(1 << 40),
	}, id
}

func outlived() []turn {
	fact := &wire.TimePassed{Age: 1 << 41, Period: 1, ForgetBefore: 1 << 42}
	return []turn{{&wire.Fact{Kind: &wire.Fact_TimePassed{TimePassed: fact}}, Recorded}}
}

func expectNoKeyRows(t *testing.T, s *State, _ []Outcome) {
	must(t, s.disk.ScanPrefix(disk.PrefixKey, func(key, _ []byte) error {
		t.Errorf("the row %q is still stored", key)
		return nil
	}))
}

func TestAReplacedBuildNeverAnswersForItsKey(t *testing.T) {
	story, retry := briefRetry()
	plain, swept := accepted("k", "bob"), []turn{forgotten(retry)}
	third, _ := again(3)
	for name, before := range map[string][]turn{
		"forgotten":                  slices.Concat([]turn{raisedTo(11)}, story),
		"deleted":                    slices.Concat([]turn{raisedTo(11)}, story, swept),
		"replaced under protocol 10": slices.Concat([]turn{raisedTo(10)}, story, []turn{raisedTo(11)}, swept),
	} {
		for _, next := range []*wire.Fact{plain, third} {
			t.Run(name, func(t *testing.T) {
				turns := append(slices.Clone(before), turn{next, Recorded}, turn{next, Repeated})
				play(t, turns, func(t *testing.T, s *State, outcomes []Outcome) {
					started, repeated := outcomes[len(before)].Build.GetId(), outcomes[len(before)+1].Build.GetId()
					if started == "k" || started == retry || repeated != started {
						t.Errorf("the key started %q, and then gave %q", started, repeated)
					}
					if first, err := s.Build("k"); first.State() != wire.StateFailed {
						t.Errorf("the first build is now %v (%v)", first, err)
					}
				})
			})
		}
	}
}

func TestAKeysRowGoesWithTheLastOfItsBuilds(t *testing.T) {
	story, retry := briefRetry()
	plain := accepted("k", "ada")
	anew := []turn{{plain, Recorded}, forgotten("k"), {plain, Repeated}}
	for name, end := range map[string][]turn{
		"in turn":                  slices.Concat([]turn{forgotten(retry)}, outlived(), []turn{forgotten("k")}),
		"together":                 append(outlived(), forgotten(retry, "k")),
		"the first one first":      append(outlived(), forgotten("k", retry)),
		"whose id a new one takes": slices.Concat([]turn{forgotten(retry)}, outlived(), anew),
	} {
		t.Run(name, func(t *testing.T) {
			play(t, slices.Concat([]turn{raisedTo(11)}, story, end), expectNoKeyRows)
		})
	}
}

func TestALogOfProtocol10KeepsItsRulesForKeys(t *testing.T) {
	story, retry := briefRetry()
	plain := accepted("k", "ada")
	for name, end := range map[string][]turn{
		"the key goes back": {{plain, Repeated}, forgotten(retry), {plain, Repeated}},
		"a build that is later than the row keeps the key": append(outlived(),
			turn{plain, Recorded}, raisedTo(11), turn{plain, Repeated}, forgotten(retry), turn{plain, Repeated}),
	} {
		t.Run(name, func(t *testing.T) {
			play(t, slices.Concat([]turn{raisedTo(10)}, story, end), expectNoKeyRows)
		})
	}
}
