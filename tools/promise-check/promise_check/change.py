"""Changes that keep the committee and the protocol version."""

from dataclasses import dataclass
from typing import Self

from .encoding import Reader, hash_message, require_condition

_SET_PARAMETER_ACTION, _VERSIONED_ACTION = 6, 10
_SET_ID_WINDOW_PAYLOAD = 2


@dataclass(frozen=True)
class Change:
    chain_id: bytes
    epoch: int
    retention_days: list[int | None]
    """The id window, if the change sets it. `None` is unlimited."""
    digest: bytes

    @classmethod
    def read_from(cls, reader: Reader) -> Self:
        start, retention_days = reader.offset, []
        chain_id, epoch, _ = reader.read_digest(), reader.read_integer(), reader.read_integer()
        for _ in range(reader.read_integer(4)):
            tag = reader.read_integer(1)
            if tag == _VERSIONED_ACTION:
                retention_days += _read_id_windows(Reader(reader.read_prefixed_bytes()))
            else:
                require_condition(tag == _SET_PARAMETER_ACTION, f"unsupported action tag {tag}")
                reader.read_integer(1), reader.read_integer()
        digest = hash_message("vatrena/4/change", reader.get_bytes_since(start))
        return cls(chain_id, epoch, retention_days, digest)


def _read_id_windows(reader: Reader) -> list[int | None]:
    """The payloads with later tags change nothing that the replay models."""
    tag = reader.read_integer(1)
    require_condition(tag >= _SET_ID_WINDOW_PAYLOAD, f"unsupported payload tag {tag}")
    if tag > _SET_ID_WINDOW_PAYLOAD:
        return []
    return [reader.read_option(lambda r: r.read_integer(2))]
