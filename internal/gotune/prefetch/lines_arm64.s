#include "textflag.h"

// func lines(spans *span, n int)
TEXT ·lines(SB), NOSPLIT, $0-16
	MOVD spans+0(FP), R2
	MOVD n+8(FP), R3
	ADD  R3<<4, R2, R3
	MOVD R2, R4

first:
	MOVD.P 16(R4), R0
	PRFM   (R0), PLDL1KEEP
	CMP    R3, R4
	BLO    first

span:
	LDP.P 16(R2), (R0, R1)
	AND   $-64, R0

line:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  line
	CMP  R3, R2
	BLO  span
	RET
