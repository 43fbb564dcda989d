// Runs the contracts on ethereumjs' EVM, by Ethereum's rules of Osaka.
import { Common, Hardfork, Mainnet } from "@ethereumjs/common";
import { createEVM } from "@ethereumjs/evm";
import { bytesToHex, createAccount, createAddressFromBigInt, hexToBytes } from "@ethereumjs/util";
import { Interface } from "ethers";
import { ofInfo } from "../arguments.js";
import { compiled } from "../compile.js";

export const person = (number) => createAddressFromBigInt(BigInt(1000 + number));

export class Machine {
  now = 0;
  gas = 0; // of the last transaction, without its fee and data

  static async start() {
    const machine = new Machine();
    machine.evm = await createEVM({ common: new Common({ chain: Mainnet, hardfork: Hardfork.Osaka }) });
    for (let i = 0; i < 10; i++)
      await machine.evm.stateManager.putAccount(person(i), createAccount({ balance: 1000n }));
    return machine;
  }

  async #send(abi, to, data, { from = 0, value = 0n } = {}) {
    const { journal, precompiles } = this.evm;
    await journal.cleanup(); // each transaction begins with everything cold, but for these
    for (const address of [...precompiles.keys(), ...(to ? [to.toString()] : [])])
      journal.addAlwaysWarmAddress(address);
    this.evm.stateManager.originalStorageCache.clear();
    const block = { header: { number: 1n, timestamp: BigInt(this.now) } };
    const call = { to, caller: person(from), data: hexToBytes(data), value, block, gasLimit: 1n << 24n };
    const { execResult, createdAddress } = await this.evm.runCall(call);
    const returned = bytesToHex(execResult.returnValue);
    this.gas = Number(execResult.executionGasUsed);
    if (!execResult.exceptionError) return { returned, createdAddress };
    const error = returned === "0x" ? { name: execResult.exceptionError.error, args: [] } : abi.parseError(returned);
    throw Object.assign(new Error(error.args.join()), { name: error.name });
  }

  async deploy(name, args) {
    const abi = new Interface(compiled(name).abi);
    const code = compiled(name).bytecode + abi.encodeDeploy(args).slice(2);
    const { createdAddress } = await this.#send(abi, undefined, code);
    const errors = new Interface(["Beacon", name].flatMap((n) => compiled(n).abi).filter((f) => f.type === "error"));
    const call = async (method, args = [], options = {}) => {
      const { returned } = await this.#send(errors, createdAddress, abi.encodeFunctionData(method, args), options);
      const results = abi.decodeFunctionResult(method, returned);
      return results.length === 1 ? results[0] : [...results];
    };
    return Object.assign(call, { address: createdAddress.toString() });
  }

  async beacon(info) {
    const { genesis, shelves } = ofInfo(info);
    const beacon = await this.deploy("Beacon", [genesis]);
    const rosters = [];
    let spent = this.gas;
    for (const points of shelves) {
      rosters.push(await beacon("shelve", [points]));
      spent += this.gas;
    }
    await beacon("begin", [rosters]);
    this.gas += spent;
    return beacon;
  }
}
