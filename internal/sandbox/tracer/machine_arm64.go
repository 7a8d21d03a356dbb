package tracer

import (
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/lookups"
)

const nativeArchitecture, narrowArchitecture = unix.AUDIT_ARCH_AARCH64, 0

var (
	logged      []uint32
	oldCalls    map[int]call
	narrowCalls map[uint32]uint32
)

// canMend is false here: the kernel has decided what an interrupted call returns before a tracer hears of the signal.
const canMend = false

func restartCall(int, func(*call) bool) {}

type transfers map[int]struct{}

func (transfers) carryOn(int, unix.WaitStatus, bool) bool { return false }

func endsUnmendable(int) bool { return false }

type wakeUps struct{}

func newWakeUps() wakeUps { return wakeUps{} }

func (wakeUps) noteStop(int, unix.WaitStatus) bool { return false }

var answers map[uint32]lookups.Form
