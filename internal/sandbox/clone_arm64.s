#include "textflag.h"

// func clone(args *cloneArgs, p *process) int
TEXT ·clone(SB), NOSPLIT|NOFRAME, $0-24
	MOVD args+0(FP), R0
	MOVD $64, R1            // the size of cloneArgs
	MOVD p+8(FP), R10
	MOVD $435, R8           // clone3
	SVC
	CBZ  R0, child
	MOVD R0, ret+16(FP)
	RET

child:
	MOVD RSP, R11
	MOVD R10, 8(R11)
	MOVD $·runProcess(SB), R0 // indirect, or the linker would count both stacks as one
	BL   (R0)
	UNDEF
