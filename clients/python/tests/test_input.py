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
