"""Checks of a caller's arguments, which raise `FormatError` instead of a built-in exception."""

import contextlib
import math
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from .errors import FormatError


class _FileError(OSError, FormatError):
    """A file cannot be read. A handler for the built-in exception catches it too."""


class _MissingFileError(_FileError, FileNotFoundError):
    pass


class _FilePermissionError(_FileError, PermissionError):
    pass


def check_type(name: str, value: object, expected_type: Any) -> None:
    if not isinstance(value, expected_type):
        type_name = getattr(expected_type, "__name__", expected_type)
        raise FormatError(f"{name} has the type {type(value).__name__}, expected {type_name}")


def check_duration(name: str, value: Any, *, allows_infinity: bool = False) -> None:
    with contextlib.suppress(TypeError, OverflowError):
        if math.isfinite(value + 0.0) or (allows_infinity and value == math.inf):
            return
    raise FormatError(f"{name} is {value!r}, expected a finite number of seconds")


def check_key(key: object) -> None:
    if not (hasattr(key, "public_key") and hasattr(key, "sign_message")):
        raise FormatError(f"key has the type {type(key).__name__}, expected a SigningKey")


@contextlib.contextmanager
def convert_file_errors(path: Any) -> Iterator[Path]:
    """Yield `path` as a `Path`, and raise `FormatError` if the block cannot read that file."""
    try:
        yield Path(path)
    except FormatError:
        raise
    except FileNotFoundError as error:
        raise _MissingFileError(error.errno, error.strerror, error.filename) from error
    except PermissionError as error:
        raise _FilePermissionError(error.errno, error.strerror, error.filename) from error
    except OSError as error:
        raise _FileError(error.errno, error.strerror, error.filename) from error
    except (TypeError, ValueError) as error:
        raise FormatError(f"cannot read {path!r}: {error}") from error
