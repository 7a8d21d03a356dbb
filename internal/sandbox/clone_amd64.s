#include "textflag.h"

// func clone(args *cloneArgs, p *process) int
TEXT ·clone(SB), NOSPLIT|NOFRAME, $0-24
	MOVQ args+0(FP), DI
	MOVQ $64, SI            // the size of cloneArgs
	MOVQ p+8(FP), R12
	MOVL $435, AX           // clone3
	SYSCALL
	TESTQ AX, AX
	JEQ  child
	MOVQ AX, ret+16(FP)
	RET

child:
	MOVQ SP, BX
	MOVQ R12, (BX)
	MOVQ $·runProcess(SB), AX // indirect, or the linker would count both stacks as one
	CALL AX
	INT  $3
