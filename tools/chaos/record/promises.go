package record

// MostHandBacks is how many hand-backs of one step fail it.
const MostHandBacks = 20

// Promise names what a violation broke.
type Promise string

// The six promises, and the rest of what the manual says.
const (
	OutputsKept Promise = "1 outputs"
	WriteOnce   Promise = "2 write once"
	InputsFirst Promise = "3 inputs first"
	BuildsEnd   Promise = "4 every build ends"
	Kept        Promise = "5 accepted is kept"
	NoStop      Promise = "6 no stop"
	Pinned      Promise = "pins"
	Reported    Promise = "reports and attempts"
	Scheduling  Promise = "priorities, memory and drains"
	Gateway     Promise = "gateways"
	OldDisk     Promise = "a disk that may be old"
	RunsOnce    Promise = "an identity runs once"
	Past        Promise = "the farm's past"
	Commands    Promise = "commands"
	Recovery    Promise = "recovery"
	Overload    Promise = "overload"
)
