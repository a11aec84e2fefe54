#include "textflag.h"

// func prefetch(from unsafe.Pointer, size uintptr)
TEXT ·prefetch(SB), NOSPLIT, $0-16
	MOVQ from+0(FP), AX
	MOVQ size+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX
	JMP  test

line:
	PREFETCHT1 (AX)
	ADDQ       $64, AX

test:
	CMPQ AX, BX
	JB   line
	RET
