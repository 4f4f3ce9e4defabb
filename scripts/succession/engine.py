"""One FIX session, whose numbers outlast its connections."""

import re
import socket
from collections.abc import Callable
from datetime import UTC, datetime

Message = dict[int, str]
MSG_TYPE, NUMBER, CL_ORD_ID, EXEC_ID, EXEC_TYPE, IS_REPEAT, TEST_ID = 35, 34, 11, 17, 150, 43, 112
OF_A_FILL = [CL_ORD_ID, 31, 32, 37, 54, 55]


class Engine:
    def __init__(self, port: int, password: str) -> None:
        self.port, self.password, self.sent, self.received, self.unread = port, password, 0, 0, b""
        self.booked: dict[str, list[str]] = {}

    def send(self, kind: str, fields: dict[int, object]) -> None:
        self.sent += 1
        head = {MSG_TYPE: kind, 49: "ENGINE", 56: "QUILLMARK", NUMBER: self.sent, 52: f"{datetime.now(UTC):%Y%m%d-%T}"}
        body = "".join(f"{tag}={value}\x01" for tag, value in (head | fields).items())
        whole = f"8=FIX.4.4\x019={len(body)}\x01{body}".encode()
        self.link.sendall(whole + b"10=%03d\x01" % (sum(whole) % 256))

    def log_on(self) -> None:
        """Then it asks for every message again."""
        self.link, self.unread = socket.create_connection(("127.0.0.1", self.port), timeout=120), b""
        self.send("A", {98: 0, 108: 600, 554: self.password})
        self.hear(lambda message: message[MSG_TYPE] == "A")
        self.send("2", {7: 1, 16: 0})

    def buy(self, id: str, lots: int) -> None:
        self.send("D", {CL_ORD_ID: id, 55: "ACME", 54: 1, 38: lots, 40: 2, 44: "101.00", 59: 4})

    def hear(self, is_awaited: Callable[[Message], bool]) -> Message:
        """Books each fill by its ExecID on the way."""
        while True:
            while not (end := re.search(rb"\x0110=\d{3}\x01", self.unread)):
                more = self.link.recv(1 << 16)
                assert more, "the daemon has closed the line"
                self.unread += more
            text, self.unread = self.unread[: end.start()].decode(), self.unread[end.end() :]
            message = {int(tag): value for tag, value in (field.split("=", 1) for field in text.split("\x01"))}
            assert message[MSG_TYPE] not in ("2", "3", "5", "j"), message
            assert message.get(IS_REPEAT) == "Y" or int(message[NUMBER]) > self.received, f"a number is used again: {message}"
            self.received = max(self.received, int(message[NUMBER]))
            if message[MSG_TYPE] == "1":
                self.send("0", {TEST_ID: message[TEST_ID]})
            if message.get(EXEC_TYPE) == "F":
                terms = [message[tag] for tag in OF_A_FILL]
                assert self.booked.setdefault(message[EXEC_ID], terms) == terms, (message, self.booked)
            if is_awaited(message):
                return message

    def ending(self, id: str) -> Message:
        return self.hear(lambda message: message.get(CL_ORD_ID) == id and message.get(39) in ("2", "4", "8"))
