#include "textflag.h"

// It uses loads, since AMD's processors seem to drop most prefetches of a long burst: see journal/lean-submissions.md.
//
// func lines(spans *span, n int)
TEXT ·lines(SB), NOSPLIT, $0-16
	MOVQ spans+0(FP), SI
	MOVQ n+8(FP), DI
	SHLQ $4, DI
	ADDQ SI, DI
	MOVQ SI, CX

first:
	MOVQ    (CX), AX
	MOVBLZX (AX), DX
	ADDQ    $16, CX
	CMPQ    CX, DI
	JCS     first

span:
	MOVQ (SI), AX
	ANDQ $-64, AX
	JMP  test

line:
	MOVBLZX (AX), DX

test:
	ADDQ $64, AX
	CMPQ AX, 8(SI)
	JCS  line
	ADDQ $16, SI
	CMPQ SI, DI
	JCS  span
	RET
