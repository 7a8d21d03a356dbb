#include "textflag.h"

// func clone(args *cloneArgs, p *process, run func(*process)) int
TEXT ·clone(SB), NOSPLIT|NOFRAME, $0-32
	MOVD args+0(FP), R0
	MOVD $88, R1            // the size of cloneArgs
	MOVD p+8(FP), R10
	MOVD run+16(FP), R26
	MOVD $435, R8           // clone3
	SVC
	CBZ  R0, child
	MOVD R0, ret+24(FP)
	RET

child:
	MOVD R10, R0            // Go passes the first argument here
	MOVD (R26), R11
	BL   (R11)
	UNDEF
