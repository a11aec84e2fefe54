#include "textflag.h"

// This processor keeps stores in order, and loads too. The compiler moves neither across a call to assembly.

// func storeStamp(stamp *uint64, value uint64)
TEXT ·storeStamp(SB), NOSPLIT, $0-16
	MOVQ stamp+0(FP), AX
	MOVQ value+8(FP), BX
	MOVQ BX, (AX)
	RET

// func loadStamp(stamp *uint64) uint64
TEXT ·loadStamp(SB), NOSPLIT, $0-16
	MOVQ stamp+0(FP), AX
	MOVQ (AX), AX
	MOVQ AX, ret+8(FP)
	RET
