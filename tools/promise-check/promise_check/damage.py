"""Damages the files of a stopped validator, as a failing disk does."""

import random
import shutil
from collections.abc import Callable
from pathlib import Path

_PAGE_BYTES = 4096
_MAX_DAMAGED_FILES = 3
_DERIVED_FILE_PATTERNS = [
    "results",
    "snapshots",
    "sequence-index",
    "batches/*.index",
    "batches/checkpoint",
    "blocks/*.index",
    "blocks/checkpoint",
]

Damage = Callable[[Path, random.Random], list[str]]


def delete_derived_files(data_directory: Path, generator: random.Random) -> list[str]:
    """Delete most kinds of files that a node can rebuild by itself, and describe each change."""
    patterns = [pattern for pattern in _DERIVED_FILE_PATTERNS if generator.randrange(3)]
    paths = [path for pattern in patterns for path in data_directory.glob(pattern)]
    for path in paths:
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    return [f"delete: {path}" for path in paths]


def damage_random_files(data_directory: Path, generator: random.Random) -> list[str]:
    """Damage a few random files under `data_directory`, and describe each change."""
    paths = sorted(p for p in data_directory.rglob("*") if p.is_file() and p.stat().st_size > 0)
    count = min(len(paths), generator.randint(1, _MAX_DAMAGED_FILES))
    return [_damage_file(path, generator) for path in generator.sample(paths, count)]


def _damage_file(path: Path, generator: random.Random) -> str:
    data = bytearray(path.read_bytes())
    kind = generator.choice(["flip a bit", "zero a page", "truncate", "delete"])
    offset = generator.randrange(len(data))
    if kind == "flip a bit":
        data[offset] ^= 1 << generator.randrange(8)
    elif kind == "zero a page":
        start = offset - offset % _PAGE_BYTES
        data[start : start + _PAGE_BYTES] = bytes(min(_PAGE_BYTES, len(data) - start))
    else:
        del data[offset:]
    if kind == "delete":
        path.unlink()
    else:
        path.write_bytes(data)
    return f"{kind}: {path}, offset {offset}"
