"""Names and ids are read as the command line reads them."""

import json

import pytest
from conftest import REPOSITORY

from vatrena import FormatError
from vatrena._input import normalize_account, normalize_reference


def test_ibans_have_the_format_of_their_country() -> None:
    vectors = json.loads((REPOSITORY / "test-vectors/ibans.json").read_text())
    for iban in vectors["valid"]:
        assert normalize_account(iban.lower()) == iban
    for iban in vectors["invalid"]:
        with pytest.raises(FormatError, match="invalid IBAN"):
            normalize_account(iban)


def test_only_whitespace_is_dropped() -> None:
    assert normalize_reference("\u00a0INV-1\t") == "INV-1"
    with pytest.raises(FormatError, match="invisible"):
        normalize_reference("INV-1\x1f")


def test_references_are_read_as_in_the_shared_vectors() -> None:
    vectors = json.loads((REPOSITORY / "test-vectors/ids.json").read_text())
    invisible = {code for first, last in vectors["invisible"] for code in range(first, last + 1)}
    neighbors = {code + offset for code in invisible for offset in (-1, 1)}
    for code in invisible | neighbors:
        text = f"1{chr(code)}1"
        if code in invisible or chr(code).isspace():
            with pytest.raises(FormatError, match="invisible"):
                normalize_reference(text)
        else:
            normalize_reference(text)
    for text, expected in vectors["normalized"]:
        assert normalize_reference(text) == expected
