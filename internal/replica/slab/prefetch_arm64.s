#include "textflag.h"

// func prefetch(from unsafe.Pointer, size uintptr)
TEXT ·prefetch(SB), NOSPLIT, $0-16
	MOVD from+0(FP), R0
	MOVD size+8(FP), R1
	ADD  R0, R1
	AND  $-64, R0
	B    test

line:
	PRFM (R0), PLDL2KEEP
	ADD  $64, R0

test:
	CMP R1, R0
	BLO line
	RET
