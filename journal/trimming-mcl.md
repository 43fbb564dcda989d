# Trimming the WebAssembly

**Problem.** A bundle that only watched rounds was 228 KB in gzip, against a target of 120. 177 KB of that was mcl's WebAssembly, in base64.
The binary serves several curves at several sizes of number, and has 602 functions.

**The floor.** The functions that a round's check calls directly pack to 26 KB. With the multiplications that tiles, locks and proofs need they
pack to 43 KB, before any that are called through pointers. The client's JavaScript is 41 KB. So about 90 KB is the least with this library.

**What we did,** in this order. Sizes are measured, in KB of gzip or deflate.

| step | the binary | the bundle |
| --- | --- | --- |
| before | 177 | 228 |
| deflate it before base64, which hides repeats from a server's gzip | 126 | |
| start the library at build time, keep its data, and turn the functions that nothing can reach into traps | 82 | 135 |
| pack with Zopfli, and not fflate | 73 | |
| follow only the pointers that the code loads, and wipe no data (see below) | 69 | 122 |
| leave Ed25519, transcripts and shares out of `tallyglass/watch` | 69 | 110 |

No instruction is rewritten, and the data are what the library made itself. So a mistake in the trimming is a trap, and never another result.

**What we tried and dropped.**

| option | result |
| --- | --- |
| Binaryen's removal of dead code, and then its `-Oz` | 105 and 104 KB. It must keep all that the table of pointers names. It is also a package of 110 MB. |
| Keep only what a run of tests has called | 86 KB without starting at build time. A rare size of number would trap on a true round. |
| Wipe the constants' hexadecimal text after the start | It gained about 2 KB, and was the one step that could have changed a result in silence. |
| LZMA | 58 KB, but the decoder that we tried is 14 KB and took 160 ms. |
| Zstandard | 66 KB, and 3 KB of decoder that took 58 ms, where fflate took 31. |
| `@noble/curves` alone | A round takes [28 ms](typescript-speed.md). |

**A wrong guess.** We took it that every pointer to a function stands in the data after the start. The vectors and the comparison with the second library all passed so.
Then we read every indirect call in the disassembly. One function picks its routine from 24 constants, by the size of a number, and six of those had become traps.
The others had been kept only because small numbers in the data look like pointers. Those tests never reached the six, so `trim.js` names that range, and a new version of mcl needs the same reading.

**The price.** Each build takes 2 s longer. A first call that cannot wait unpacks in JavaScript, which took about 25 ms, and saves the library's start, which took 8.
The watcher and the page unpack with the platform's `DecompressionStream`.
