"""Damages the files of a stopped validator, as a failing disk does."""

import random
from pathlib import Path

_PAGE_BYTES = 4096
_MAX_DAMAGED_FILES = 3


def damage_files(data_directory: Path, generator: random.Random) -> list[str]:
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
