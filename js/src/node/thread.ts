// One of the threads of threads.ts.
import { parentPort } from "node:worker_threads";
import { allSigned } from "../beacon/certificates.js";
import { CertificateKey } from "../beacon/committee.js";

parentPort.on("message", (part: { header: Uint8Array; certificate: Uint8Array; keys: Uint8Array[] }[]) => {
  // A message keeps the identity of the keys that committees share.
  const decoded = new Map([...new Set(part.flatMap(({ keys }) => keys))].map((key) => [key, new CertificateKey(key)]));
  const all = part.map((signed) => ({ ...signed, keys: signed.keys.map((key) => decoded.get(key)!) }));
  parentPort.postMessage(allSigned(all));
});
