"""Only the two members of a payment read its payload."""

import itertools
import json
import subprocess
import time
import tracemalloc
from dataclasses import replace
from pathlib import Path
from typing import Any

import pytest
from conftest import REPOSITORY

import vatrena
from vatrena import (
    Attribute,
    Client,
    FormatError,
    Genesis,
    Keyring,
    MissingKeyError,
    Pay,
    PaymentDetails,
    SecretKey,
    Transaction,
    WithheldError,
)
from vatrena._plaintext import MAX_ATTRIBUTE_COUNT, Payload, decode_fields
from vatrena.transaction import Void

_VECTORS: dict[str, Any] = json.loads((REPOSITORY / "test-vectors/payloads.json").read_text())


def _create_keyring(directory: Path, name: str) -> Keyring:
    (directory / name).write_text(_VECTORS["keyrings"][name])
    return Keyring(directory / name)


def test_dictionary_is_that_of_the_rust_library() -> None:
    own_path = Path(vatrena.__file__).with_name("dictionary.bin")
    assert own_path.read_bytes() == (REPOSITORY / "crates/payload/dictionary.bin").read_bytes()


@pytest.mark.parametrize("case", _VECTORS["cases"], ids=lambda case: case["name"])
def test_shared_vector(case: dict[str, Any], tmp_path: Path) -> None:
    encoding, expected = bytes.fromhex(case["transaction"]), case["plaintext"]
    transaction = Transaction.decode_bytes(encoding)
    for name in _VECTORS["keyrings"]:
        result = _create_keyring(tmp_path, name).decrypt_transaction(transaction)
        assert result.has_unreadable_payload() == (not expected or name not in ("payer", "payee"))
        assert result.encode_bytes() == encoding
        if result.details and not result.has_unreadable_payload():
            assert expected == {
                "remittance": result.remittance.hex(),
                "end_to_end_id": result.details.end_to_end_id,
                "debtor_name": result.details.debtor_name,
                "creditor_name": result.details.creditor_name,
                "attributes": [[item.name, item.text] for item in result.details.attributes],
                "document": result.document,
            }
            guess = Payload(result.details, result.remittance)
            submitter = _create_keyring(tmp_path, "submitter")
            assert submitter.recognize_transaction(transaction, guess).details == result.details
            wrong_guess = replace(guess, remittance=b"other")
            assert submitter.recognize_transaction(
                transaction, wrong_guess
            ).has_unreadable_payload()


def test_only_a_removed_member_needs_no_key() -> None:
    rules = json.loads((REPOSITORY / "test-vectors/rules.json").read_text())
    genesis = replace(
        Genesis.parse_toml(rules["histories"][0]["toml"]),
        encryption_keys=(b"key", None, None, None),
        inactive_members=frozenset((1, 2)),
        removed_members=frozenset((2,)),
    )
    assert genesis.select_recipients(0, 2) == genesis.select_recipients(2, 0) == (b"key", b"key")
    for members in ((0, 1), (2, 2)):
        with pytest.raises(MissingKeyError):
            genesis.select_recipients(*members)


def test_payment_is_readable_at_two_members_and_repeatable_after_a_rotation(
    binary: str, devnet: Path
) -> None:
    def run_command(arguments: str) -> str:
        command = [binary, *arguments.split()]
        return subprocess.run(command, cwd=devnet, check=True, capture_output=True).stdout.decode()

    def create_client(name: str) -> Client:
        return Client(devnet / "genesis.toml", credential=devnet / f"{name}.pem")

    run_command("credential issue submitter --member member-0 --scope submit")
    key = SecretKey.load_file(devnet / "keys/alice.key")
    details = PaymentDetails(0, reference="R-1", attributes=(Attribute("purpose", "Secret"),))
    identities: list[dict[str, Any]] = [{"sequence": 1}, {"details": details}]
    payment = {"payer": "alice", "payee": "bob", "amount": "1.00", "currency": "EUR"}
    idle_client = create_client("submitter")
    idle_client.get_head_height()
    void = idle_client.sign_operation(key, "alice", 0, Void(), b"Secret", details=details)
    assert b"Secret" not in void.encode_bytes()
    for is_repeated in (False, True):
        with create_client("submitter") as client:
            for identity in identities:
                result = client.send_payment(key, remittance="Secret", **payment, **identity)
                assert (result.is_settled, result.is_repeated) == (True, is_repeated)
                assert b"Secret" not in result.receipt.transaction.encode_bytes()
                for remittance in ("", "Other"):
                    with pytest.raises(WithheldError):
                        client.send_payment(key, remittance=remittance, **payment, **identity)
        if not is_repeated:
            new_key = run_command("member new-encryption-key --member member-1")
            run_command(f"change propose --output change.toml --encryption-key {new_key}")
            for name in ("member-0", "member-1"):
                run_command(f"change approve change.toml --member {name} --output {name}.approval")
            run_command("change submit change.toml member-0.approval member-1.approval")

    # Neither a new client nor an idle one has seen the change.
    time.sleep(10)
    for client in (create_client("submitter"), idle_client):
        with client:
            operation = Pay("member-1.EUR", "EUR", 1)
            signed = client.sign_operation(key, "alice", 0, operation, b"Secret", details=details)
        assert bytes.fromhex(new_key.split("=")[1])[:4] in signed.encode_bytes()
    with create_client("submitter") as client:
        client.send_payment(key, sequence=2, remittance="Rotated", **payment)
    assert "Rotated" in run_command("statement bob")
    genesis = Genesis.load_file(devnet / "genesis.toml")
    readable = [b"Secret", b"Secret", b"Rotated"]
    for index, expected in enumerate([readable, readable, [b""] * 3]):
        with Client(genesis, keyring=Keyring(devnet / f"keys/member-{index}.keyring")) as client:
            entries = [entry for page in client.read_feed(account="bob") for entry in page.entries]
            assert [entry.transaction.remittance for entry in entries] == expected
            receipt = client.find_payment("member-0", "R-1")
            assert receipt
            assert receipt.transaction.remittance == expected[1]
    with Client(genesis) as client, pytest.raises(MissingKeyError, match="no digest key"):
        client.send_payment(key, sequence=3, remittance="Secret", **payment)


def test_attributes_are_counted_before_they_are_decoded(devnet: Path) -> None:
    genesis, header = Genesis.load_file(devnet / "genesis.toml"), PaymentDetails(0)
    keyring = Keyring(devnet / "keys/member-0.keyring")

    def create_payload(attribute_count: int) -> Payload:
        return Payload(replace(header, attributes=(Attribute("", ""),) * attribute_count), b"")

    largest, too_large = map(create_payload, (MAX_ATTRIBUTE_COUNT, MAX_ATTRIBUTE_COUNT + 1))
    assert decode_fields(largest.encode_fields(), header) == largest
    with pytest.raises(FormatError, match="16385 attributes"):
        decode_fields(too_large.encode_fields(), header)
    with pytest.raises(FormatError, match="16385 attributes"):
        keyring.encrypt_payload(genesis, "alice", 0, too_large)
    # 4 + 4 + 1,000 * (2 + 64) bytes are 16 times 4,125.5.
    envelope = keyring.encrypt_payload(genesis, "alice", 0, create_payload(1_000)).sealed_payload
    assert envelope is not None
    assert 4_126 <= len(envelope) < 4_126 + 32


def test_padding_covers_the_escapes_of_the_delivered_xml(devnet: Path) -> None:
    genesis = Genesis.load_file(devnet / "genesis.toml")
    keyring = Keyring(devnet / "keys/member-0.keyring")
    payload = Payload(PaymentDetails(0, attributes=(Attribute("note", "&" * 16_000),)), b"")
    envelope = keyring.encrypt_payload(genesis, "alice", 0, payload).sealed_payload
    assert envelope is not None
    assert 16 * len(envelope) >= len("&amp;") * 16_000


def test_readers_hold_few_plaintexts_at_a_time(devnet: Path) -> None:
    payment_count, remittance = 200, b"x" * 250_000
    client = Client(devnet / "genesis.toml", keyring=Keyring(devnet / "keys/member-0.keyring"))
    key, start = SecretKey.load_file(devnet / "keys/alice.key"), client.get_latest_cursor()
    client.submit_transactions(
        [
            client.sign_operation(key, "alice", sequence, Pay("bob", "EUR", 1), remittance)
            for sequence in range(1, payment_count + 1)
        ]
    )
    block_count = client.get_head_height() - start.height + 1
    tracemalloc.start()
    try:
        pages = list(client.read_feed(account="alice", cursor=start))
        blocks = list(itertools.islice(client.follow_log(start.height), block_count))
        for transactions in (
            (entry.transaction for page in pages for entry in page.entries),
            (transaction for block in blocks for transaction, _ in block.results),
        ):
            assert sum(item.remittance == remittance for item in transactions) == payment_count
        assert tracemalloc.get_traced_memory()[1] < payment_count * len(remittance) / 2
    finally:
        tracemalloc.stop()
