"""Just enough TLS 1.3 with raw public keys to talk to the venue. It checks nothing that the other side says."""
import hashlib
import hmac
import os
import socket
import struct

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

HANDSHAKE, DATA, CHANGE_OF_CIPHER, LONGEST_RECORD = 22, 23, 20, 1 << 14
CLIENT_HELLO, SERVER_HELLO, EXTENSIONS, CERTIFICATE, REQUEST, VERIFY, FINISHED = 1, 2, 8, 11, 13, 15, 20
GROUPS, SIGNATURES, PROTOCOLS, CLIENTS_KEY_TYPE, SERVERS_KEY_TYPE, VERSIONS, KEY_SHARE = 10, 13, 16, 19, 20, 43, 51
TLS_12, TLS_13, AES_128, X25519, ED25519, RAW_KEY = b"\3\3", b"\3\4", b"\x13\1", b"\0\x1d", b"\x08\7", b"\2"
KEY_INFO, NOTHING = bytes.fromhex("302a300506032b6570032100"), bytes(32)


def sized(width, data):
    return len(data).to_bytes(width, "big") + data


def extensions(table):
    return sized(2, b"".join(struct.pack(">H", kind) + sized(2, body) for kind, body in table.items()))


ALPN, SCHEMES = {PROTOCOLS: sized(2, sized(1, b"quillmark/1"))}, {SIGNATURES: sized(2, ED25519)}


def expand(secret, label, context=b"", length=32):
    return hmac.digest(secret, struct.pack(">H", length) + sized(1, b"tls13 " + label) + sized(1, context) + b"\1", "sha256")[:length]


def extract(earlier, material):
    return hmac.digest(expand(earlier, b"derived", hashlib.sha256().digest()), material, "sha256")


class Cipher:
    def __init__(self, secret):
        self.secret, self.count = secret, -1
        self.aes, self.iv = AESGCM(expand(secret, b"key", length=16)), int.from_bytes(expand(secret, b"iv", length=12), "big")

    def nonce(self):
        self.count += 1
        return (self.iv ^ self.count).to_bytes(12, "big")


class Stream:
    """Makes the handshake on a socket, as the holder of `identity`. The other side's key is then `peer`."""

    def __init__(self, link, identity, is_caller):
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.link, self.source, self.waiting, self.transcript = link, link.makefile("rb", 1 << 16), bytearray(), hashlib.sha256()
        self.sealer = self.opener = None
        self.identity, self.sides = identity, [b"client", b"server"] if is_caller else [b"server", b"client"]
        secret = X25519PrivateKey.generate()
        share = X25519 + sized(2, secret.public_key().public_bytes_raw())
        if is_caller:
            offers = {VERSIONS: sized(1, TLS_13), GROUPS: sized(2, X25519), KEY_SHARE: sized(2, share),
                      CLIENTS_KEY_TYPE: sized(1, RAW_KEY), SERVERS_KEY_TYPE: sized(1, RAW_KEY)}
            self.say(CLIENT_HELLO, TLS_12 + os.urandom(32) + b"\0" + sized(2, AES_128) + b"\1\0" + extensions(offers | ALPN | SCHEMES))
        hello = self.hear()[1]
        if not is_caller:
            session = hello[34:35 + hello[34]]
            self.say(SERVER_HELLO, TLS_12 + os.urandom(32) + session + AES_128 + b"\0" + extensions({VERSIONS: TLS_13, KEY_SHARE: share}))
        theirs = X25519PublicKey.from_public_bytes(hello[hello.rindex(share[:4]) + 4:][:32])
        common = extract(hmac.digest(NOTHING, NOTHING, "sha256"), secret.exchange(theirs))
        self.sealer, self.opener = self.ciphers(common, b"hs")
        if is_caller:
            self.listen()
        else:
            self.say(EXTENSIONS, extensions(ALPN | {CLIENTS_KEY_TYPE: RAW_KEY, SERVERS_KEY_TYPE: RAW_KEY}))
            self.say(REQUEST, b"\0" + extensions(SCHEMES))
            self.prove()
        lasting = self.ciphers(extract(common, NOTHING), b"ap")
        self.prove() if is_caller else self.listen()
        self.sealer, self.opener = lasting

    def ciphers(self, secret, stage):
        return [Cipher(expand(secret, b"%b %b traffic" % (side[:1], stage), self.transcript.digest())) for side in self.sides]

    def prove(self):
        self.say(CERTIFICATE, b"\0" + sized(3, sized(3, KEY_INFO + self.identity.public_key().public_bytes_raw()) + b"\0\0"))
        signed = b" " * 64 + b"TLS 1.3, %b CertificateVerify\0" % self.sides[0] + self.transcript.digest()
        self.say(VERIFY, ED25519 + sized(2, self.identity.sign(signed)))
        self.say(FINISHED, hmac.digest(expand(self.sealer.secret, b"finished"), self.transcript.digest(), "sha256"))

    def listen(self):
        while (message := self.hear())[0] != FINISHED:
            if message[0] == CERTIFICATE:
                self.peer = message[1].partition(KEY_INFO)[2][:32]

    def say(self, kind, body):
        message = bytes([kind]) + sized(3, body)
        self.transcript.update(message)
        self.write(message, HANDSHAKE)

    def hear(self):
        head = self.read(4)
        body = self.read(int.from_bytes(head[1:], "big"))
        self.transcript.update(head + body)
        return head[0], body

    def write(self, data, kind=DATA):
        for at in range(0, len(data), LONGEST_RECORD):
            part = data[at:at + LONGEST_RECORD]
            if self.sealer:
                head = bytes([DATA]) + TLS_12 + struct.pack(">H", len(part) + 17)
                self.link.sendall(head + self.sealer.aes.encrypt(self.sealer.nonce(), part + bytes([kind]), head))
            else:
                self.link.sendall(bytes([kind]) + TLS_12 + sized(2, part))

    def read(self, count):
        while len(self.waiting) < count:
            head = self.source.read(5)
            body = self.source.read(length := int.from_bytes(head[3:], "big"))
            if len(head + body) < 5 + length or head[0] not in (HANDSHAKE, DATA, CHANGE_OF_CIPHER):
                raise ConnectionError("the link has ended")
            if head[0] == DATA:
                body = self.opener.aes.decrypt(self.opener.nonce(), body, head)
                if body[-1] not in (HANDSHAKE, DATA):
                    raise ConnectionError("the peer has closed the link")
                self.waiting += body[:-1]
            elif head[0] == HANDSHAKE:
                self.waiting += body
        taken = bytes(self.waiting[:count])
        del self.waiting[:count]
        return taken
