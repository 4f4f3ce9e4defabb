"""A trial chain on loopback, with tokens that anybody can mint."""

import json
import subprocess
import threading
import time
import urllib.request
from collections import deque
from decimal import Decimal
from pathlib import Path

VAULT = Path(__file__).resolve().parents[1]
DECIMALS = {"USD": 6, "ACME": 18, "BOLT": 0}
# A block is final once this many more are on it.
FINAL_AFTER = 8
# The first bytes of the hashes of mint(address,uint256), balanceOf(address) and describe(string,uint8).
MINT, BALANCE_OF, DESCRIBE = "40c10f19", "70a08231", "d34780d1"


def words(*values):
    return "".join(f"{int(it, 16) if isinstance(it, str) else it:064x}" for it in values)


class Chain:
    """It makes a block for each transaction, and four empty ones a second while `goes_on` is set."""

    def __init__(self, port):
        program = next(VAULT.glob("node_modules/@foundry-rs/anvil-*/bin/anvil"))
        flags = ["--host", "127.0.0.1", "--port", str(port), "--slots-in-an-epoch", str(FINAL_AFTER // 2)]
        self.process = subprocess.Popen([program, *flags], stdout=subprocess.PIPE)
        self.url, self.goes_on, self.mining = f"http://127.0.0.1:{port}", True, threading.Lock()
        next(line for line in self.process.stdout if line.startswith(b"Listening on"))
        threading.Thread(target=deque, args=[self.process.stdout, 0], daemon=True).start()
        threading.Thread(target=self.mine, daemon=True).start()
        self.founder = self.ask("eth_accounts")[0]
        code = json.loads((VAULT / "built/TrialToken.json").read_text())["bytecode"]
        self.tokens = {symbol: self.send(None, code)["contractAddress"] for symbol in DECIMALS}
        for symbol, token in self.tokens.items():
            self.send(token, f"0x{DESCRIBE}{words(64, DECIMALS[symbol], len(symbol))}{symbol.encode().hex():0<64}")

    def ask(self, method, *parameters):
        body = json.dumps({"jsonrpc": "2.0", "id": 0, "method": method, "params": parameters}).encode()
        request = urllib.request.Request(self.url, body, {"content-type": "application/json"})
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=120) as answer:
            answer = json.load(answer)
        assert "error" not in answer, answer
        return answer["result"]

    def send(self, to, data):
        transaction = self.ask("eth_sendTransaction", {"from": self.founder, "to": to, "data": data})
        while not (receipt := self.ask("eth_getTransactionReceipt", transaction)):
            time.sleep(0.05)
        assert receipt["status"] == "0x1", receipt
        return receipt

    def mine(self):
        try:
            while True:
                with self.mining:
                    if self.goes_on:
                        self.ask("anvil_mine", 1)
                time.sleep(0.25)
        except OSError:
            pass  # The test is over.

    def height(self):
        return int(self.ask("eth_blockNumber"), 16)

    def stand_still(self):
        """Makes all so far final, and then no more empty blocks. Gives the height."""
        with self.mining:
            self.goes_on = False
            self.ask("anvil_mine", FINAL_AFTER)
        return self.height()

    def undo_after(self, height):
        depth = self.height() - height
        assert 0 < depth < FINAL_AFTER, depth
        self.ask("anvil_reorg", depth, [])

    def give(self, owner, **tokens):
        self.ask("anvil_setBalance", owner, hex(10**20))
        for symbol, amount in tokens.items():
            self.send(self.tokens[symbol], f"0x{MINT}{words(owner, amount * 10 ** DECIMALS[symbol])}")

    def balances(self, owner):
        """Those that are not zero."""
        call = {"data": f"0x{BALANCE_OF}{words(owner)}"}
        raw = {symbol: int(self.ask("eth_call", call | {"to": token}, "latest"), 16) for symbol, token in self.tokens.items()}
        return {symbol: Decimal(value).scaleb(-DECIMALS[symbol]) for symbol, value in raw.items() if value}
