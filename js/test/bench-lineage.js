// node bench-lineage.js FOLDER GENESIS ROUND URL...
// A client that keeps its state in a folder reads one round. Its clock calls that one current, so a retired mirror will do.
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { Client } from "../dist/node.js";

const [folder, file, round, ...urls] = process.argv.slice(2);
const { chain, genesis } = JSON.parse(readFileSync(file, "utf8"));
const now = () => genesis.genesis_unix_ms + round * genesis.period_ms;
mkdirSync(folder, { recursive: true });
const keep = {
  getItem: (key) => readFileSync(`${folder}/${key}`, "utf8"),
  setItem: (key, text) => writeFileSync(`${folder}/${key}`, text),
};
const client = await Client.connect(chain, urls, { keep, now });
console.log((await client.get(Number(round))).randomness);
process.exit();
