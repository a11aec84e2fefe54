#include "textflag.h"

// func prefetch(from unsafe.Pointer, size uintptr)
TEXT ·prefetch(SB), NOSPLIT, $0-16
	MOVQ from+0(FP), AX
	MOVQ size+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX
	JMP  test

line:
	PREFETCHT0 (AX)
	ADDQ       $64, AX

test:
	CMPQ AX, BX
	JB   line
	RET

// func prefetchAll(pointers unsafe.Pointer, count int, last uintptr)
TEXT ·prefetchAll(SB), NOSPLIT, $0-24
	MOVQ pointers+0(FP), AX
	MOVQ count+8(FP), BX
	MOVQ last+16(FP), DX

item:
	MOVQ       (AX), CX
	PREFETCHT0 (CX)
	PREFETCHT0 (CX)(DX*1)
	CMPQ       DX, $64
	JBE        next
	PREFETCHT0 64(CX)

next:
	ADDQ $8, AX
	DECQ BX
	JNZ  item
	RET

// func prefetchToWrite(from unsafe.Pointer, size uintptr)
TEXT ·prefetchToWrite(SB), NOSPLIT, $0-16
	MOVQ from+0(FP), AX
	MOVQ size+8(FP), BX
	ADDQ AX, BX

line:
	BYTE $0x0f; BYTE $0x0d; BYTE $0x08 // PREFETCHW (AX)
	ADDQ $64, AX
	CMPQ AX, BX
	JB   line
	RET
