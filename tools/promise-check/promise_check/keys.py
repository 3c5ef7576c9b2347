"""The administrative keys of a test network, with which the recorder opens and funds accounts."""

import json
import struct
from pathlib import Path

from .encoding import derive_public_key, encode_integer
from .genesis import Genesis

KEY_FILE_PREFIX = "vatrena-secret-key-1:"

_BENCHMARK_ADMIN_STREAM = 2
_BENCHMARK_ISSUER_STREAM = 3
_CHACHA_DOUBLE_ROUNDS = 4
_CHACHA_QUARTER_ROUNDS = [
    *[(0, 4, 8, 12), (1, 5, 9, 13), (2, 6, 10, 14), (3, 7, 11, 15)],
    *[(0, 5, 10, 15), (1, 6, 11, 12), (2, 7, 8, 13), (3, 4, 9, 14)],
]
_WORD_MASK = 0xFFFF_FFFF


def read_key_file(path: Path) -> bytes:
    return bytes.fromhex(path.read_text().strip().removeprefix(KEY_FILE_PREFIX))


def load_administrative_keys(network_directory: Path, genesis: Genesis) -> dict[str, bytes]:
    """Return the secret keys of the first member and the first issuer, by account name.

    They derive from the seed in a benchmark's plan.json, or are in `keys/ACCOUNT.key`.
    """
    member, currency = genesis.validators[0], genesis.currencies[0]
    plan_path = network_directory / "plan.json"
    keys = {}
    for name, public_key, stream in [
        (member.name, member.admin_key, _BENCHMARK_ADMIN_STREAM),
        (currency.issuer, currency.issuer_key, _BENCHMARK_ISSUER_STREAM),
    ]:
        if plan_path.exists():
            seed = json.loads(plan_path.read_text())["workload"]["seed"]
            keys[name] = _derive_benchmark_key(seed, stream)
        else:
            keys[name] = read_key_file(network_directory / "keys" / f"{name}.key")
        if derive_public_key(keys[name]) != public_key:
            raise ValueError(f"the key of {name} in {network_directory} is not the genesis file's")
    return keys


def _derive_benchmark_key(seed: int, stream: int) -> bytes:
    """Return key 0 of `stream`: the low bytes of the first 32 words of a ChaCha8 generator."""
    generator_key = encode_integer(seed, 16) + encode_integer(stream, 16)
    words = _compute_chacha8_block(generator_key, 0) + _compute_chacha8_block(generator_key, 1)
    return bytes(word & 0xFF for word in words)


def _compute_chacha8_block(key: bytes, counter: int) -> list[int]:
    initial = struct.unpack("<16I", b"expand 32-byte k" + key + encode_integer(counter, 16))
    state = list(initial)
    for a, b, c, d in _CHACHA_QUARTER_ROUNDS * _CHACHA_DOUBLE_ROUNDS:
        for total, addend, rotated, bits in [
            (a, b, d, 16),
            (c, d, b, 12),
            (a, b, d, 8),
            (c, d, b, 7),
        ]:
            state[total] = (state[total] + state[addend]) & _WORD_MASK
            word = state[rotated] ^ state[total]
            state[rotated] = (word << bits | word >> (32 - bits)) & _WORD_MASK
    return [(first + last) & _WORD_MASK for first, last in zip(initial, state, strict=True)]
