#include "textflag.h"

TEXT ·PrefetchRange(SB), NOSPLIT, $0-16
	MOVD start+0(FP), R0
	MOVD end+8(FP), R1
	B    check

next:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0

check:
	CMP R1, R0
	BLO next
	RET

TEXT ·PrefetchAddresses(SB), NOSPLIT, $0-24
	MOVD addresses_base+0(FP), R0
	MOVD addresses_len+8(FP), R1
	B    check

next:
	MOVD.P 8(R0), R2
	PRFM   (R2), PLDL1KEEP

check:
	SUBS $1, R1
	BGE  next
	RET
