#!/usr/bin/env python3
"""trial.py QUILLMARK QUILLMARK-VAULT: starts the trial, runs the commands that it prints, and stops it."""

import subprocess
import sys
import tempfile
import threading
from pathlib import Path

from chain import VAULT

sys.path.insert(0, str(VAULT.parent / "scripts/succession"))
from parties import say, until


def run(command):
    return subprocess.run(command, shell=True, check=True, stdout=subprocess.PIPE, text=True, timeout=240).stdout


def left_running(folder):
    def names_it(process):
        try:
            return folder.encode() in (process / "cmdline").read_bytes()
        except OSError:
            return False

    return [process for process in Path("/proc").glob("[0-9]*") if names_it(process)]


def main():
    quillmark, vault = [str(Path(it).resolve()) for it in sys.argv[1:]]
    with tempfile.TemporaryDirectory() as folder:
        words = [vault, "trial", folder, "--quillmark", quillmark, "--", "--traders", "4", "--makers", "2", "--rate", "1"]
        trial, told = subprocess.Popen(words, stdout=subprocess.PIPE, text=True), []
        threading.Thread(target=lambda: [told.append(line.strip()) for line in trial.stdout], daemon=True).start()
        try:
            until("the vault to open", lambda: any("members.log" in it for it in told) or trial.poll() is not None, 600)
            first = next(at for at, line in enumerate(told) if line.startswith("The vault is open"))
            status, *commands = told[first + 1 : first + 5]
            assert "this key has 100000 USD" in run(status)
            for command in commands:
                run(command)
            until("the payment", lambda: "this key has 10000010 ACME" in run(status))
            until("the deposit", lambda: "2500.00 cash to trader 4: credited" in run(f"{quillmark} transfers {folder}/local/trader"))
            until("a signer to have no alarm", lambda: "ALARM" not in run(f"{vault} status {folder}/signer0"))
        finally:
            trial.terminate()
            trial.wait()
            print(*told, sep="\n")
        assert trial.returncode == 0
        until("every process to end", lambda: not left_running(folder), 30)
        say("the trial took a deposit, and paid a withdrawal")


if __name__ == "__main__":
    main()
