"""Validates messages with `xmllint`, by XSD files that this repository does not contain."""

import subprocess
from collections.abc import Iterable
from pathlib import Path

from promise_check.history import Findings

from .messages import find_schema_name


def validate_messages(messages: Iterable[str], directory: Path | None, findings: Findings) -> None:
    """Do nothing without the `directory` of the schemas."""
    if directory is None:
        return
    for xml in messages:
        schema = directory / f"{find_schema_name(xml)}.xsd"
        command = ["xmllint", "--noout", "--nonet", "--schema", str(schema), "-"]
        result = subprocess.run(command, input=xml, capture_output=True, text=True)
        findings.check_condition(result.returncode == 0, "schema", f"{result.stderr}: {xml}")
        findings.counts["validated messages"] += 1
