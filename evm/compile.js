// Compiles the contracts, with the settings under which their gas was measured.
import { readdirSync, readFileSync } from "node:fs";
import solc from "solc";

const folder = new URL("contracts/", import.meta.url);
const sources = readdirSync(folder).map((name) => [name, { content: readFileSync(new URL(name, folder), "utf8") }]);
const settings = {
  evmVersion: "prague",
  viaIR: true,
  optimizer: { enabled: true, runs: 10_000 },
  outputSelection: { "*": { "*": ["abi", "evm.bytecode.object"] } },
};
const input = { language: "Solidity", sources: Object.fromEntries(sources), settings };
const output = JSON.parse(solc.compile(JSON.stringify(input)));
for (const { formattedMessage } of output.errors ?? []) throw new Error(formattedMessage); // warnings too

/** @type {(name: string) => { abi: object[], bytecode: string }} */
export function compiled(name) {
  const { abi, evm } = output.contracts[`${name}.sol`][name];
  return { abi, bytecode: `0x${evm.bytecode.object}` };
}
