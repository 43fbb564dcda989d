#include "textflag.h"

// Montgomery products of four numbers at once, each in 14 limbs of 28 bits. See roots_amd64.go.
// Y0 to Y13 hold the running sum, Y14 a factor, and Y15 a product. No sum reaches 2^62.

#define MASK ·laneConstants+(14*32)(SB)
#define INVERSE ·laneConstants+(15*32)(SB)

// FROMj adds Y14 times the limbs of SI, from number j on.
#define TERM(j, sum) VPMULUDQ (j*32)(SI), Y14, Y15; VPADDQ Y15, sum, sum
#define FROM13 TERM(13, Y13)
#define FROM12 TERM(12, Y12); FROM13
#define FROM11 TERM(11, Y11); FROM12
#define FROM10 TERM(10, Y10); FROM11
#define FROM9 TERM(9, Y9); FROM10
#define FROM8 TERM(8, Y8); FROM9
#define FROM7 TERM(7, Y7); FROM8
#define FROM6 TERM(6, Y6); FROM7
#define FROM5 TERM(5, Y5); FROM6
#define FROM4 TERM(4, Y4); FROM5
#define FROM3 TERM(3, Y3); FROM4
#define FROM2 TERM(2, Y2); FROM3
#define FROM1 TERM(1, Y1); FROM2

// REDUCE adds the multiple of the modulus that clears the lowest limb, and moves the others down.
#define DOWN(j, from, to) VPMULUDQ ·laneConstants+(j*32)(SB), Y14, to; VPADDQ from, to, to
#define REDUCE \
	VPMULUDQ INVERSE, Y0, Y14; VPAND MASK, Y14, Y14; \
	DOWN(0, Y0, Y15); VPSRLQ $28, Y15, Y15; DOWN(1, Y1, Y0); VPADDQ Y15, Y0, Y0; \
	DOWN(2, Y2, Y1); DOWN(3, Y3, Y2); DOWN(4, Y4, Y3); DOWN(5, Y5, Y4); \
	DOWN(6, Y6, Y5); DOWN(7, Y7, Y6); DOWN(8, Y8, Y7); DOWN(9, Y9, Y8); \
	DOWN(10, Y10, Y9); DOWN(11, Y11, Y10); DOWN(12, Y12, Y11); DOWN(13, Y13, Y12); \
	VPXOR Y13, Y13, Y13

// STORE carries, and writes the sum to DI.
#define CARRY(j, sum, next) VPSRLQ $28, sum, Y15; VPADDQ Y15, next, next; VPAND MASK, sum, sum; VMOVDQU sum, (j*32)(DI)
#define STORE \
	CARRY(0, Y0, Y1); CARRY(1, Y1, Y2); CARRY(2, Y2, Y3); CARRY(3, Y3, Y4); CARRY(4, Y4, Y5); \
	CARRY(5, Y5, Y6); CARRY(6, Y6, Y7); CARRY(7, Y7, Y8); CARRY(8, Y8, Y9); CARRY(9, Y9, Y10); \
	CARRY(10, Y10, Y11); CARRY(11, Y11, Y12); CARRY(12, Y12, Y13); VMOVDQU Y13, (13*32)(DI)

#define ZERO(a, b) VPXOR a, a, a; VPXOR b, b, b
#define CLEAR ZERO(Y0, Y1); ZERO(Y2, Y3); ZERO(Y4, Y5); ZERO(Y6, Y7); ZERO(Y8, Y9); ZERO(Y10, Y11); ZERO(Y12, Y13)

// func mulLanes(z, x *lanes)
TEXT ·mulLanes(SB), NOSPLIT, $0-16
	MOVQ z+0(FP), DI
	MOVQ x+8(FP), SI
	CLEAR
	XORQ CX, CX

row:
	VMOVDQU (DI)(CX*1), Y14
	TERM(0, Y0); FROM1; REDUCE
	ADDQ $32, CX
	CMPQ CX, $(14*32)
	JB   row
	STORE
	VZEROUPPER
	RET

// DIAGONAL adds the square of limb j, and leaves twice that limb as the factor of the higher ones.
#define DIAGONAL(j, sum) VMOVDQU (j*32)(SI), Y14; TERM(j, sum); VPADDQ Y14, Y14, Y14

// func squareLanes(z *lanes)
TEXT ·squareLanes(SB), NOSPLIT, $0-8
	MOVQ z+0(FP), DI
	MOVQ DI, SI
	CLEAR
	DIAGONAL(0, Y0); FROM1; REDUCE
	DIAGONAL(1, Y1); FROM2; REDUCE
	DIAGONAL(2, Y2); FROM3; REDUCE
	DIAGONAL(3, Y3); FROM4; REDUCE
	DIAGONAL(4, Y4); FROM5; REDUCE
	DIAGONAL(5, Y5); FROM6; REDUCE
	DIAGONAL(6, Y6); FROM7; REDUCE
	DIAGONAL(7, Y7); FROM8; REDUCE
	DIAGONAL(8, Y8); FROM9; REDUCE
	DIAGONAL(9, Y9); FROM10; REDUCE
	DIAGONAL(10, Y10); FROM11; REDUCE
	DIAGONAL(11, Y11); FROM12; REDUCE
	DIAGONAL(12, Y12); FROM13; REDUCE
	DIAGONAL(13, Y13); REDUCE
	STORE
	VZEROUPPER
	RET
