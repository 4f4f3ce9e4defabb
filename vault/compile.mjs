// Compiles contracts/ into built/, which the Rust side reads its bindings from. A warning in our own source fails it.
import { mkdirSync, readFileSync, readdirSync, writeFileSync } from "node:fs";
import solc from "solc";

const here = (path) => new URL(path, import.meta.url);
const read = (path) => readFileSync(here(path), "utf8");
const ours = readdirSync(here("contracts")).map((name) => `contracts/${name}`);
const input = {
  language: "Solidity",
  sources: Object.fromEntries(ours.map((path) => [path, { content: read(path) }])),
  settings: {
    evmVersion: "cancun",
    optimizer: { enabled: true, runs: 200 },
    outputSelection: Object.fromEntries(ours.map((path) => [path, { "*": ["abi", "evm.bytecode.object"] }])),
  },
};
const library = (path) => ({ contents: read(`node_modules/${path}`) });
const { errors = [], contracts } = JSON.parse(solc.compile(JSON.stringify(input), { import: library }));

const faults = errors.filter((it) => it.severity === "error" || ours.includes(it.sourceLocation?.file));
for (const fault of faults) console.error(fault.formattedMessage);
if (faults.length > 0) process.exit(1);

mkdirSync(here("built"), { recursive: true });
for (const [name, { abi, evm }] of ours.flatMap((path) => Object.entries(contracts[path]))) {
  if (evm.bytecode.object === "") continue;
  writeFileSync(here(`built/${name}.json`), JSON.stringify({ abi, bytecode: `0x${evm.bytecode.object}` }));
  console.log(`${name}: ${evm.bytecode.object.length / 2} bytes`);
}
