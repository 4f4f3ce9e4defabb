"""A trader's FIX 4.4 engine, as docs/fix.md describes one. It logs on again after every cut, and asks for what it missed."""
import itertools
import socket
import threading
import time
from datetime import datetime, timezone

from .history import lost_disk, now
from .network import FIX_PORT, address

SOH = "\x01"
MSG_TYPE, NUMBER, IS_REPEAT, SENT_AT, FIRST_SENT_AT, NEW_NUMBER, BEGIN, END, TEST_ID, TEXT = 35, 34, 43, 52, 122, 36, 7, 16, 112, 58
CL_ORD_ID, ORDER_ID, EXEC_TYPE, LAST_PX, LAST_QTY = 11, 37, 150, 31, 32
NEXT_EXPECTED, EXEC_ID, IS_RESENT, SYMBOL, SIDE = 789, 17, 97, 55, 54
HEARTBEAT, TEST_REQUEST, RESEND_REQUEST, GAP_FILL, EXECUTION_REPORT, LOGON, NEW_ORDER = "0", "1", "2", "4", "8", "A", "D"
HEARTBEAT_SECONDS, PATIENCE = 30, 5


def stamp():
    return datetime.now(timezone.utc).strftime("%Y%m%d-%H:%M:%S.%f")[:-3]


def messages(link):
    waiting = ""
    while more := link.recv(1 << 16):
        waiting += more.decode()
        while 0 <= (end := waiting.find(f"{SOH}10=")) <= len(waiting) - 8:
            fields, waiting = waiting[:end].split(SOH), waiting[end + 8:]
            yield {int(tag): value for tag, value in (field.split("=", 1) for field in fields)}


class Session:
    def __init__(self, trader, folder, history):
        self.trader, self.token, self.history = trader, folder / trader / "token", history
        self.link, self.is_on, self.sending, self.next_number = None, False, threading.Lock(), 1
        self.received, self.answers, self.exec_ids = set(), {}, set()

    def next_expected(self):
        return next(it for it in itertools.count(1) if it not in self.received)

    def was_restored(self):
        """Only then may the daemon need to be told its next number, or send a report again under a new one."""
        return lost_disk(self.history, self.trader, 0, now())

    def send(self, kind, fields, in_place_of=None):
        with self.sending:
            head = {MSG_TYPE: kind, 49: self.trader, 56: "QUILLMARK", NUMBER: in_place_of or self.next_number, SENT_AT: stamp()}
            if in_place_of:
                fields = {IS_REPEAT: "Y", FIRST_SENT_AT: head[SENT_AT], **fields, NEW_NUMBER: self.next_number}
            self.next_number += not in_place_of
            body = "".join(f"{tag}={value}{SOH}" for tag, value in (head | fields).items())
            whole = f"8=FIX.4.4{SOH}9={len(body)}{SOH}{body}".encode()
            self.link.sendall(whole + f"10={sum(whole) % 256:03}{SOH}".encode())

    def run(self):
        while "closed" not in self.history:
            try:
                with socket.create_connection((address(self.trader), FIX_PORT), timeout=2) as self.link:
                    self.link.settimeout(2 * HEARTBEAT_SECONDS)
                    hint = {NEXT_EXPECTED: self.next_expected()} if self.was_restored() else {}
                    self.send(LOGON, {98: 0, 108: HEARTBEAT_SECONDS, 554: self.token.read_text().strip()} | hint)
                    for message in messages(self.link):
                        self.take(message)
            except OSError:
                pass
            self.is_on = False
            time.sleep(0.25)

    def take(self, message):
        kind, number = message[MSG_TYPE], int(message[NUMBER])
        if not self.is_on and kind != LOGON:
            self.history["calls"].append([now(), now(), self.trader, "logon", None, 0, message.get(TEXT)])
            return
        is_new = number not in self.received
        if not is_new and message.get(IS_REPEAT) != "Y":
            self.history["breaches"].append(["each report comes once", f"{self.trader} used a number again at {now()} s: {message}"])
        self.received |= set(range(number, int(message[NEW_NUMBER]))) if kind == GAP_FILL else {number}
        if kind == LOGON:
            self.is_on = True
            if (missed := self.next_expected()) < number:
                self.send(RESEND_REQUEST, {BEGIN: missed, END: 0})
        elif kind == TEST_REQUEST:
            self.send(HEARTBEAT, {TEST_ID: message[TEST_ID]})
        elif kind == RESEND_REQUEST:
            self.send(GAP_FILL, {123: "Y"}, in_place_of=int(message[BEGIN]))
        elif kind == EXECUTION_REPORT and is_new:
            if not (message[EXEC_ID] in self.exec_ids and message.get(IS_RESENT) == "Y" and self.was_restored()):
                self.book(number, message)
            self.answers[message[CL_ORD_ID]] = message

    def book(self, number, report):
        self.exec_ids.add(report[EXEC_ID])
        said = [report.get(tag) for tag in (ORDER_ID, EXEC_TYPE, LAST_PX, LAST_QTY, TEXT)]
        self.history["fix_reports"].setdefault(report[CL_ORD_ID], []).append([number, *said])
        if report[EXEC_TYPE] == "F":
            side = "buy" if report[SIDE] == "1" else "sell"
            self.history["booked"].append([self.trader, report[SYMBOL], side, int(report[LAST_QTY]), report[LAST_PX]])

    def order(self, request):
        """Whether the daemon has the order, or None if it did not answer. The same request is always safe to send again.

        A rejection is the ending of its ClOrdID, so the request is then given a new one."""
        if not self.is_on:
            return None, "Refused: not logged on"
        self.answers.pop(request["id"], None)
        side, give_up = 1 if request["side"] == "buy" else 2, now() + PATIENCE
        try:
            self.send(NEW_ORDER, {CL_ORD_ID: request["id"], 55: request["symbol"], 54: side, 38: request["size"], 40: 2,
                                  44: request["limit"], 59: 4, 60: stamp()})
        except OSError as error:
            return None, repr(error)
        while not (answer := self.answers.get(request["id"])):
            if now() > give_up or not self.is_on:
                return None, "no answer"
            time.sleep(0.02)
        if answer[ORDER_ID] == "NONE" and answer[EXEC_TYPE] == "8":
            request["id"] = f"{request['id'].split('.')[0]}.{self.next_number}"
        return answer[ORDER_ID] != "NONE", answer.get(TEXT)
