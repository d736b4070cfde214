#include "textflag.h"

// func load(regions []Region)
TEXT ·load(SB), NOSPLIT, $0-24
	MOVQ regions_base+0(FP), SI
	MOVQ regions_len+8(FP), CX

region:
	DECQ CX
	JL   done
	MOVQ (SI), AX  // start
	MOVQ 8(SI), BX // size
	ADDQ $16, SI
	ADDQ AX, BX
	ANDQ $-64, AX

line:
	CMPQ       AX, BX
	JAE        region
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	JMP        line

done:
	RET
