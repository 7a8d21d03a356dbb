package owner

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/message"
)

// Steps of an earlier epoch, or of a superseded build, are spared until those who may want them have come to rest.
// A build whose wants do not all fit gets there only as steps end, which may be those very steps.

// roomPatience is how long such a build is waited for. After that, only the adopted steps that nobody has asked
// for are spared.
const roomPatience = 10 * time.Second

// stopAwaitingRest comes once a second.
func (o *Owner) stopAwaitingRest() {
	var overdue []string
	for id, b := range o.builds {
		if b.lacksRoom {
			if b.heldBack += time.Second; b.heldBack == roomPatience {
				overdue = append(overdue, id)
			}
		}
	}
	slices.Sort(overdue)
	for _, id := range overdue {
		o.tellAll(message.BuildUpdate{Build: id, Rest: message.HeldBack})
	}
}
