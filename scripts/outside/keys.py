"""What follows from a party's `key` file, worked out without the venue's code."""
import struct

IV = [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19]
PERMUTATION = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8]
QUARTERS = [(0, 4, 8, 12), (1, 5, 9, 13), (2, 6, 10, 14), (3, 7, 11, 15), (0, 5, 10, 15), (1, 6, 11, 12), (2, 7, 8, 13), (3, 4, 9, 14)]
START, END_AND_ROOT, WORD = 1, 2 | 8, 0xFFFFFFFF


def compress(chain, block, flags):
    state, words = chain + IV[:4] + [0, 0, len(block), flags], struct.unpack("<16I", block.ljust(64, b"\0"))
    for _ in range(7):
        for index, (a, b, c, d) in enumerate(QUARTERS):
            for word, turns in zip(words[2 * index:], [(16, 12), (8, 7)]):
                for (to, added, mixed), turn, more in zip([(a, b, d), (c, d, b)], turns, [word, 0]):
                    state[to] = (state[to] + state[added] + more) & WORD
                    state[mixed] = (state[mixed] ^ state[to]) * (1 + (1 << 32)) >> turn & WORD
        words = [words[index] for index in PERMUTATION]
    return [low ^ high for low, high in zip(state, state[8:])]


def blake3(data):
    """Of 1 to 1,024 bytes."""
    chain = IV
    for at in range(0, len(data), 64):
        chain = compress(chain, data[at:at + 64], START * (at == 0) | END_AND_ROOT * (at + 64 >= len(data)))
    return struct.pack("<8I", *chain)


def seed(folder):
    return bytes.fromhex((folder / "key").read_text())


def text(words):
    return struct.pack("<I", len(words)) + words.encode()


def derived(folder, purpose):
    return blake3(text("quillmark secret") + seed(folder) + text(purpose))
