#include "textflag.h"

// func clone(args *cloneArgs, p *process, run func(*process)) int
TEXT ·clone(SB), NOSPLIT|NOFRAME, $0-32
	MOVQ args+0(FP), DI
	MOVQ $88, SI            // the size of cloneArgs
	MOVQ p+8(FP), R12
	MOVQ run+16(FP), DX
	MOVL $435, AX           // clone3
	SYSCALL
	TESTQ AX, AX
	JEQ  child
	MOVQ AX, ret+24(FP)
	RET

child:
	MOVQ R12, AX            // Go passes the first argument here
	MOVQ (DX), BX
	CALL BX
	INT  $3
