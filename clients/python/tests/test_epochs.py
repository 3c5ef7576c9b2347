"""A client that knows only the first genesis file follows the changes of a running network."""

import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from decimal import Decimal
from pathlib import Path
from typing import Any

import pytest

from vatrena import (
    ApproveChange,
    ApproveExtendedChange,
    Client,
    Genesis,
    SecretKey,
    VerificationError,
    encode_receipt_file,
    verify_receipt_file,
)
from vatrena._borsh import U64, decode_value, encode_value
from vatrena._connection import Connection
from vatrena.assertion import AccountSubject, FeedCursor
from vatrena.certificate import ResultCertificate, ResultHeader, ValidatorSignature
from vatrena.change import CertifiedChange, apply_changes
from vatrena.feed import verify_page
from vatrena.merkle import hash_leaf
from vatrena.outcome import Outcome, hash_result


def check_forged_entry_is_refused(client: Client, devnet: Path) -> None:
    """Alter the outcome of bob's first entry, and certify that with the retired keys of epoch 0."""
    responses, call_method = [], Connection.call_method

    def call_and_record(connection: Connection, *arguments: Any) -> Any:
        responses.append(call_method(connection, *arguments))
        return responses[-1]

    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(Connection, "call_method", call_and_record)
        entry = next(client.read_feed(account="bob")).entries[0]
    genesis, response = client.genesis, responses[-1]
    assert genesis.find_epoch(entry.position.height).epoch == 0
    verify_page(AccountSubject("bob"), FeedCursor(), response, genesis)

    proof = replace(entry.build_receipt(genesis).proof, outcome=Outcome.INSUFFICIENT_FUNDS)
    batch_root = proof.result_path.compute_root(hash_result(entry.transaction.id, proof.outcome))
    results_root = proof.batch_path.compute_root(hash_leaf(batch_root))
    header = replace(proof.header, results_root=results_root)
    certificate = certify_results(devnet, "node.key", genesis.find_epoch(0), header)
    response.entries[0].proof = encode_value(replace(proof, header=header))
    response.entries[0].certificate = encode_value(certificate)
    if response.entries[1:] and not response.entries[1].certificate:
        response.entries[1].certificate = encode_value(entry.certificate)
    with pytest.raises(VerificationError, match="not certified as complete"):
        verify_page(AccountSubject("bob"), FeedCursor(), response, genesis)


def certify_results(
    devnet: Path, key_name: str, genesis: Genesis, header: ResultHeader
) -> ResultCertificate:
    """Sign `header` in the epoch of `genesis`, with the keys of the first two validators."""
    message = genesis.chain_id + encode_value(genesis.epoch, U64) + encode_value(header)
    keys = [SecretKey.load_file(devnet / f"validator-{index}" / key_name) for index in (0, 1)]
    signatures = tuple(
        ValidatorSignature(index, key.sign_message(ResultCertificate.DOMAIN, message))
        for index, key in enumerate(keys)
    )
    return ResultCertificate(header, signatures)


def test_change_of_a_parameter_keeps_the_connection(
    binary: str, devnet: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    key = SecretKey.load_file(devnet / "keys/alice.key")
    commands = [
        "propose --output change.toml --set max_clock_skew_ms=1001",
        "approve change.toml --member member-0 --output 0.approval",
        "approve change.toml --member member-1 --output 1.approval",
        "submit --timeout 100 change.toml 0.approval 1.approval",
    ]
    with Client(devnet / "genesis.toml", timeout_s=100) as client:
        client.get_balance("bob")
        for command in commands:
            subprocess.run([binary, "change", *command.split()], cwd=devnet, check=True)
        closed: list[Connection] = []
        monkeypatch.setattr(Connection, "close", lambda connection: closed.append(connection))
        settlement = client.send_payment(
            key, payer="alice", payee="bob", amount="0.01", currency="EUR", sequence=1
        )
        assert (settlement.is_settled, client.genesis.epoch, closed) == (True, 1, [])


def test_client_pays_while_every_validator_is_replaced(binary: str, devnet: Path) -> None:
    def run_command(arguments: str) -> str:
        command = [binary, *arguments.split()]
        deadline_s = time.monotonic() + 100
        while True:
            result = subprocess.run(
                command, cwd=devnet, capture_output=True, text=True, check=False
            )
            # `change submit` sends nothing while a validator still starts the previous epoch.
            if "leaves no live quorum" not in result.stderr or time.monotonic() > deadline_s:
                break
            time.sleep(0.1)
        assert result.returncode == 0, result.stderr
        return result.stdout.strip()

    first_genesis = Genesis.load_file(devnet / "genesis.toml")
    members = [validator.name for validator in first_genesis.validators]
    key = SecretKey.load_file(devnet / "keys/alice.key")
    client = Client(first_genesis, timeout_s=100)
    opening_balance = client.get_balance("bob")
    is_stopping, has_paid = threading.Event(), threading.Event()

    def pay_until_stopped() -> int:
        sequence = 0
        while not is_stopping.is_set():
            sequence += 1
            settlement = client.send_payment(
                key, payer="alice", payee="bob", amount="0.01", currency="EUR", sequence=sequence
            )
            assert settlement.is_settled
            has_paid.set()
        return sequence

    def apply_change(options: str) -> None:
        run_command(f"change propose --output change.toml {options}")
        for member in members[:2]:
            run_command(f"change approve change.toml --member {member} --output {member}.approval")
        approvals = " ".join(f"{member}.approval" for member in members[:2])
        run_command(f"change submit --timeout 100 change.toml {approvals}")
        # The second payment has certainly started in the new epoch.
        for _ in range(2):
            has_paid.clear()
            assert has_paid.wait(timeout=100)

    with client, ThreadPoolExecutor() as pool:
        payments = pool.submit(pay_until_stopped)
        try:
            assert has_paid.wait(timeout=100)
            for index, member in enumerate(members):
                voting_key = run_command(f"key generate validator-{index}/node-2.key")
                transport_key = run_command(f"key generate validator-{index}/transport-2.key")
                apply_change(
                    f"--validator-key {member}={voting_key} "
                    f"--transport-key {member}={transport_key}"
                )
            issuer_key = run_command("key generate keys/issuer-usd.key")
            apply_change(
                f"--remove {members[2]} --set delta_ms=100 --add-currency USD:2={issuer_key}"
            )
        finally:
            is_stopping.set()
        payment_count = payments.result()
        assert client.get_balance("bob") == opening_balance + Decimal("0.01") * payment_count
        genesis = client.genesis
        assert (genesis.epoch, genesis.list_active_members()) == (4, [0, 1])
        assert (genesis.parameters.delta_ms, genesis.get_currency("USD").decimals) == (100, 2)

        approval_count = 0
        for block in client.follow_log():
            operations = (transaction.body.operation for transaction, _ in block.results)
            approval_count += sum(
                isinstance(entry, ApproveChange | ApproveExtendedChange) for entry in operations
            )
            if block.height > genesis.first_height:
                break
        assert approval_count >= 8
        receipts = [client.find_receipt("alice", sequence) for sequence in (1, payment_count)]
        check_forged_entry_is_refused(client, devnet)

    # The last committee certifies the first results again, as after their loss on every node.
    assert receipts[0]
    certificate = certify_results(devnet, "node-2.key", genesis, receipts[0].certificate.statement)
    receipts.append(replace(receipts[0], certificate=certificate))

    for receipt in receipts:
        assert receipt
        content = encode_receipt_file(receipt, genesis)
        assert verify_receipt_file(content, first_genesis) == receipt
        (devnet / "payment.receipt").write_bytes(content)
        run_command("verify --genesis genesis.toml payment.receipt")
    assert receipts[1]
    with pytest.raises(VerificationError):
        verify_receipt_file(encode_receipt_file(receipts[1]), first_genesis)

    run_command("change export --output current.toml")
    assert Genesis.load_file(devnet / "current.toml").validators == genesis.validators

    first_proof, second_proof, *_ = genesis.list_change_proofs()
    certified = decode_value(CertifiedChange, first_proof)
    signatures = certified.certificate.signatures
    forgeries = [
        replace(certified, change=replace(certified.change, actions=certified.change.actions[:1])),
        replace(certified, certificate=replace(certified.certificate, signatures=signatures[:1])),
    ]
    for proof in [second_proof, *map(encode_value, forgeries)]:
        with pytest.raises(VerificationError):
            apply_changes(first_genesis, [proof])
