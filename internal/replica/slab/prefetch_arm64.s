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

// func prefetchAll(pointers unsafe.Pointer, count int, last uintptr)
TEXT ·prefetchAll(SB), NOSPLIT, $0-24
	MOVD pointers+0(FP), R0
	MOVD count+8(FP), R1
	MOVD last+16(FP), R2

item:
	MOVD.P 8(R0), R3
	ADD    R2, R3, R4
	PRFM   (R3), PLDL2KEEP
	PRFM   (R4), PLDL2KEEP
	CMP    $64, R2
	BLS    next
	PRFM   64(R3), PLDL2KEEP

next:
	SUB  $1, R1
	CBNZ R1, item
	RET

// func prefetchToWrite(from unsafe.Pointer, size uintptr)
TEXT ·prefetchToWrite(SB), NOSPLIT, $0-16
	MOVD from+0(FP), R0
	MOVD size+8(FP), R1
	ADD  R0, R1

line:
	PRFM (R0), PSTL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  line
	RET
