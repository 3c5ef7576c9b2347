"""Account names and ids as callers give them, by the rules of the command line and of files."""

import re
import unicodedata
import uuid
from dataclasses import replace

from ._arguments import check_type
from .errors import FormatError
from .payment import PaymentDetails, normalize_id
from .transaction import (
    Issue,
    OpenAccount,
    Operation,
    Pay,
    Redeem,
    Reserve,
    RotateKey,
    SetBlocks,
    SetCreditLimit,
    SetFrozen,
)

# Each country of the IBAN registry, with its account number as counts of digits (n), letters (a)
# and either (c).
_IBAN_FORMATS = (
    "AD8n12c AE19n AL8n16c AT16n AZ4a20c BA16n BE12n BG4a6n8c BH4a14c BI23n BR23n1a1c BY4c4n16c "
    "CH5n12c CR18n CY8n16c CZ20n DE18n DJ23n DK14n DO4c20n EE16n EG25n ES20n FI14n FK2a12n FO14n "
    "FR10n11c2n GB4a14n GE2a16n GI4a15c GL14n GR7n16c GT24c HN4a20n HR17n HU24n IE4a14n IL19n "
    "IQ4a15n IS22n IT1a10n12c JO4a4n18c KW4a22c KZ3n13c LB4n20c LC4a24c LI5n12c LT16n LU3n13c "
    "LV4a13c LY21n MC10n11c2n MD20c ME18n MK3n10c2n MN16n MR23n MT4a5n18c MU4a19n3a NI4a20n "
    "NL4a10n NO11n OM3n16c PK4a16c PL24n PS4a21c PT21n QA4a21c RO4a16c RS18n RU14n15c SA2n18c "
    "SC4a20n3a SD14n SE20n SI15n SK20n SM1a10n12c SO19n ST21n SV4a20n TL19n TN20n TR6n16c UA6n19c "
    "VA18n VG4a16n XK16n YE4a4n18c "
)
_CHARACTER_CLASSES = {"n": "[0-9]", "a": "[A-Z]", "c": "[A-Z0-9]"}
_ACCOUNT_NUMBER_PATTERNS = {
    entry[:2]: re.sub(
        "([0-9]+)([nac])", lambda run: f"{_CHARACTER_CLASSES[run[2]]}{{{run[1]}}}", entry[2:]
    )
    for entry in _IBAN_FORMATS.split()
}
_IBAN_SHAPE = re.compile("[A-Za-z]{2}[0-9]{2}[A-Za-z0-9]{11,}")
# Unicode's White_Space. `str.strip` would also drop four control characters.
_WHITESPACE = (
    "\t\n\v\f\r \x85\xa0\u1680\u2028\u2029\u202f\u205f\u3000"
    "\u2000\u2001\u2002\u2003\u2004\u2005\u2006\u2007\u2008\u2009\u200a"
)
# Unicode's Default_Ignorable_Code_Point, the other format controls and the blank symbols.
_INVISIBLE_CHARACTER = re.compile(
    r"[^\S ]|[\u00ad\u034f\u061c\u115f\u1160\u17b4\u17b5\u180b-\u180f\u200b-\u200f\u202a-\u202e"
    r"\u2060-\u206f\u2800\u3164\ufe00-\ufe0f\ufeff\uffa0\ufff0-\ufffc\U00013430-\U00013440"
    r"\U0001bca0-\U0001bca3\U0001d159\U0001d173-\U0001d17a\U000e0000-\U000e0fff]"
)


def _normalize_text(text: str) -> str:
    return unicodedata.normalize("NFC", text.strip(_WHITESPACE))


def normalize_remittance(remittance: bytes) -> bytes:
    """Return `remittance` as `pay-file` signs it, or unchanged if it is not UTF-8."""
    try:
        return _normalize_text(re.sub("\r\n?", "\n", remittance.decode())).encode()
    except UnicodeDecodeError:
        return remittance


def _is_valid_iban(iban: str) -> bool:
    pattern = _ACCOUNT_NUMBER_PATTERNS.get(iban[:2])
    if pattern is None or not re.fullmatch(pattern, iban[4:]) or iban[2:4] in ("00", "01"):
        return False
    return int("".join(str(int(character, 36)) for character in iban[4:] + iban[:4])) % 97 == 1


def normalize_account(name: str) -> str:
    """Return `name`, or the electronic form of an IBAN. A leading `=` takes the rest as it is."""
    check_type("account name", name, str)
    name = _normalize_text(name)
    compact = "".join(character for character in name if character not in _WHITESPACE)
    if not _IBAN_SHAPE.fullmatch(compact):
        # Any member can open an account whose name is an IBAN with punctuation.
        iban = re.sub("[-._]", "", compact).upper()
        if _IBAN_SHAPE.fullmatch(iban) and _is_valid_iban(iban):
            raise FormatError(f"{name!r} is not in its normal form, expected {iban!r}")
        return name.removeprefix("=")
    if not _is_valid_iban(compact.upper()):
        raise FormatError(
            f"invalid IBAN {name!r}: expected the format of its country and valid check digits"
        )
    return compact.upper()


def quote_account(name: str) -> str:
    """Return the input that denotes the ledger's account `name`, whatever its form."""
    return f"={name}"


def normalize_operation(operation: Operation) -> Operation:
    if isinstance(operation, Pay):
        return Pay(normalize_account(operation.payee), operation.currency, operation.amount)
    if isinstance(operation, Reserve):
        return replace(operation, payee=normalize_account(operation.payee))
    if isinstance(
        operation, OpenAccount | SetFrozen | SetBlocks | RotateKey | SetCreditLimit | Issue | Redeem
    ):
        return replace(operation, account=normalize_account(operation.account))
    return operation


def normalize_reference(reference: str) -> str:
    check_type("reference", reference, str)
    reference = _normalize_text(reference)
    if _INVISIBLE_CHARACTER.search(reference):
        raise FormatError(
            f"invalid reference {reference!a}: it has an invisible character; if a release before "
            "0.7.0 may have sent it, look it up in this spelling before you remove that"
        )
    return reference


def normalize_details(details: PaymentDetails) -> PaymentDetails:
    uetr = details.uetr
    if uetr is not None and not (isinstance(uetr, uuid.UUID) and uetr.version == 4):
        raise FormatError(f"invalid UETR {uetr!r}: expected a uuid.UUID of version 4")
    texts = details.reference, details.instruction_id
    reference, instruction_id = (text and normalize_reference(text) for text in texts)
    if (reference, instruction_id) == texts:
        return details
    return replace(details, reference=reference, instruction_id=instruction_id)


def list_payment_ids(payment_id: uuid.UUID | str) -> list[uuid.UUID | str]:
    """Return the ids that `payment_id` may denote: text may be a UETR, or a reference."""
    check_type("payment_id", payment_id, uuid.UUID | str)
    if isinstance(payment_id, uuid.UUID):
        return [payment_id, *_list_uuid_references(payment_id)]
    texts = dict.fromkeys([payment_id, _normalize_text(payment_id)])
    ids: list[uuid.UUID | str] = [
        text for text in texts if "Cc" not in map(unicodedata.category, text)
    ]
    value = normalize_id(payment_id.strip())
    if not isinstance(value, uuid.UUID):
        return ids
    return list(dict.fromkeys([value, *ids, *_list_uuid_references(value)]))


def _list_uuid_references(value: uuid.UUID) -> list[str]:
    """Return the common encodings of a UUID that is claimed as text: any but one of version 4."""
    if value.version == 4:
        return []
    texts = [str(value), value.hex, f"{{{value}}}"]
    return [*texts, *map(str.upper, texts), value.urn]
