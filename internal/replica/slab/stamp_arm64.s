#include "textflag.h"

// func storeStamp(stamp *uint64, value uint64)
TEXT ·storeStamp(SB), NOSPLIT, $0-16
	MOVD stamp+0(FP), R0
	MOVD value+8(FP), R1
	STLR R1, (R0)
	DMB  $0xa            // ISHST
	RET

// func loadStamp(stamp *uint64) uint64
TEXT ·loadStamp(SB), NOSPLIT, $0-16
	MOVD stamp+0(FP), R0
	DMB  $0x9            // ISHLD
	LDAR (R0), R0
	MOVD R0, ret+8(FP)
	RET
