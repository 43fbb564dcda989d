// Copies what we need of mcl-wasm's WebAssembly into src/beacon/mcl-binary.ts, which git ignores. The package's own
// loader is left behind: it is asynchronous, and shares one instance, whose checks any other module could turn off.
import { createHash } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { deflateAsync } from "@gfx/zopfli";
import { trim } from "./trim.js";

/** Of the WebAssembly in mcl-wasm 2.4.1. Every verdict rests on those bytes, so no update may change them unseen. */
const SHA256 = "99e25601f2eed784d994aa5c8c1733989350255f78bbbd18571e8df8b65b8f60";

/** The functions of mcl/bn.h that src/beacon calls. */
const CALLED = [
  "stack(Save|Alloc|Restore)",
  "mclBnFr_setBigEndianMod",
  "mclBnG[12]_(add|neg|mul|mulVec|isZero|isValidOrder|serialize|deserialize)",
  "mclBnG1_hashAndMapToWithDst",
  "mclBnGT_(setInt32|mul|isOne|serialize)",
  "mclBn_(verifyOrderG[12]|millerLoop|millerLoopVec|finalExp)",
  "mclBn_(getUint64NumToPrecompute|precomputeG2|precomputedMillerLoop)",
];

// These come from mcl's headers: MCL_BLS12_381, MCLBN_COMPILED_TIME_VAR and MCL_MAP_TO_MODE_HASH_TO_CURVE.
const [CURVE, LIMBS, RFC_9380] = [5, 46, 5];

function start(mcl) {
  mcl.__wasm_call_ctors();
  if (mcl.mclBn_init(CURVE, LIMBS) !== 0 || mcl.mclBn_setMapToMode(RFC_9380) !== 0)
    throw new Error("mcl did not start");
  mcl.mclBn_setETHserialization(1); // the encoding of SPEC.md
  mcl.mclBn_verifyOrderG1(1);
  mcl.mclBn_verifyOrderG2(1);
}

const at = (path) => new URL(path, import.meta.url);
const [, base64] = /'(AGFzbQ[A-Za-z0-9+/=]+)'/.exec(readFileSync(at("node_modules/mcl-wasm/dist/mcl_c.js"), "utf8"));
const found = createHash("sha256").update(base64, "base64").digest("hex");
if (found !== SHA256) {
  console.error(`mcl-wasm's WebAssembly has the hash ${found}, not ${SHA256}: see "The WebAssembly" in js/README.md`);
  process.exit(1);
}
const trimmed = trim(Buffer.from(base64, "base64"), new RegExp(`^(${CALLED.join("|")})$`), start);
// A server's gzip finds few repeats in base64. Zopfli packs a tenth better than zlib, and alike on every machine.
const packed = Buffer.from(await deflateAsync(trimmed, { numiterations: 3 })).toString("base64");
const source = `// Written by embed.js. LICENSE-mcl applies.\n// prettier-ignore\nexport const BINARY: string = "${packed}";\n`;
writeFileSync(at("src/beacon/mcl-binary.ts"), source);
