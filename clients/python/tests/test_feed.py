"""Feeds and absences against real validators, whose responses some tests alter."""

import subprocess
import sys
import time
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from vatrena import (
    Client,
    FeedCursor,
    FeedEntry,
    FormatError,
    Outcome,
    Pay,
    PaymentDetails,
    SecretKey,
    UnavailableError,
    UnknownAccountError,
)
from vatrena._connection import Connection
from vatrena.v1 import ledger_pb2


def send_payments(client: Client, devnet: Path, amounts: list[int]) -> None:
    key = SecretKey.load_file(devnet / "keys/alice.key")
    client.submit_transactions(
        [
            client.sign_operation(key, "alice", sequence, Pay("bob", "EUR", amount), b"text")
            for sequence, amount in enumerate(amounts, 1)
        ]
    )


def read_entries(client: Client, **arguments: Any) -> list[FeedEntry]:
    return [entry for page in client.read_feed(**arguments) for entry in page.entries]


def alter_responses(monkeypatch: pytest.MonkeyPatch, alter: Callable[[Any], object]) -> None:
    call_method = Connection.call_method

    def call_and_alter(*arguments: Any) -> Any:
        response = call_method(*arguments)
        if "GetChanges" not in arguments and "GetHead" not in arguments:
            alter(response)
        return response

    monkeypatch.setattr(Connection, "call_method", call_and_alter)


def test_feed_is_complete_resumable_and_live(devnet: Path) -> None:
    with Client(devnet / "genesis.toml") as client:
        send_payments(client, devnet, [*range(1, 600), 2**60])
        entries = read_entries(client, account="alice")
        assert sorted(entry.transaction.body.sequence for entry in entries) == [*range(1, 601)]
        assert [entry.outcome for entry in entries].count(Outcome.INSUFFICIENT_FUNDS) == 1
        assert entries[0].build_receipt(client.genesis).transaction.remittance == b"text"
        pages = list(client.read_feed(member="member-1"))
        amounts = [pay.amount for page in pages for _, pay in page.iterate_settled_payments()]
        assert sorted(amounts) == [*range(1, 600)]

        cursor = FeedCursor.parse_text(str(entries[41].next_cursor))
        remainder = read_entries(client, account="alice", cursor=cursor)
        assert [entry.position for entry in remainder] == [entry.position for entry in entries[42:]]

        live_pages = client.read_feed(account="bob", cursor=pages[-1].next_cursor, follow=True)
        assert next(live_pages).entries == ()
        key, details = SecretKey.load_file(devnet / "keys/alice.key"), PaymentDetails(0, None, "R")
        client.send_payment(
            key, payer="alice", payee="bob", amount="1", currency="EUR", details=details
        )
        assert [entry.transaction.details for entry in next(live_pages).entries] == [details]

        # At the head of a member's feed, a page has one range per block.
        member_pages = client.read_feed(
            member="member-1", cursor=pages[-1].next_cursor, follow=True
        )
        assert [entry.transaction.details for entry in next(member_pages).entries] == [details]


def test_followed_partitions_add_up_to_the_feed(
    devnet: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with Client(devnet / "genesis.toml") as client:
        cursor = client.get_latest_cursor()
        readers = [
            client.read_feed(member="member-1", partition=(index, 3), cursor=cursor, follow=True)
            for index in range(3)
        ]
        for reader in readers:
            assert next(reader).entries == ()
        send_payments(client, devnet, [1] * 300)
        expected = read_entries(client, member="member-1", cursor=cursor)
        # Later pages come from the streams.
        alter_responses(monkeypatch, lambda _: pytest.fail("a reader has made a single call"))
        partitions = [next(reader).entries for reader in readers]
        assert len(expected) == 300
        assert all(partitions)
        entries = sorted(sum(partitions, ()), key=lambda entry: entry.position)
        receipts = [
            [entry.build_receipt(client.genesis).proof for entry in part]
            for part in (entries, expected)
        ]
        assert receipts[0] == receipts[1]
        for partition in [(3, 3), (0, 65), (-1, 2), "1/2"]:
            with pytest.raises(FormatError, match="invalid partition"):
                read_entries(client, member="member-1", partition=partition)


def test_page_ends_at_the_requested_size(devnet: Path) -> None:
    with Client(devnet / "genesis.toml") as client:
        send_payments(client, devnet, [1, 2, 3])
        genesis, height = client.genesis, client.high_water_mark
    request = ledger_pb2.GetFeedRequest(account="bob", minimum_height=height, max_bytes=1)
    connection = Connection(genesis.api_addresses[0], genesis.get_transport_key(0), 30)
    page = connection.call_method("GetFeed", request, ledger_pb2.GetFeedResponse, 30)
    connection.close()
    assert len(page.entries) == 1


def test_reader_that_is_behind_stays_at_a_node_only_while_its_pages_are_large(devnet: Path) -> None:
    call_method, page_sizes, connections = Connection.call_method, list[int](), list[Connection]()

    def limit_page(connection: Connection, method: str, request: Any, *arguments: Any) -> Any:
        if method == "GetFeed":
            request.max_bytes = page_sizes[-1]
            connections.append(connection)
        return call_method(connection, method, request, *arguments)

    with Client(devnet / "genesis.toml") as client, pytest.MonkeyPatch.context() as monkeypatch:
        send_payments(client, devnet, [1] * 600)
        monkeypatch.setattr(Connection, "call_method", limit_page)
        for page_bytes, is_staying in [(32_000, True), (1, False)]:
            page_sizes.append(page_bytes)
            pages = client.read_feed(account="bob")
            assert [next(pages).is_at_head for _ in range(2)] == [False, False]
            assert (connections[-1] is connections[-2]) == is_staying


def test_altered_page_is_refused(devnet: Path) -> None:
    def swap_transaction(page: ledger_pb2.GetFeedResponse) -> None:
        page.entries[2].transaction = page.entries[1].transaction

    def change_outcome(page: ledger_pb2.GetFeedResponse) -> None:
        page.entries[2].proof = b"\x01" + page.entries[2].proof[1:]

    def truncate_proof(page: ledger_pb2.GetFeedResponse) -> None:
        page.entries[2].proof = page.entries[2].proof[-80:]

    alterations: list[tuple[Callable[[Any], object], str]] = [
        (lambda page: page.entries.pop(), "not certified as complete"),
        (lambda page: page.entries.append(page.entries[2]), "not certified as complete"),
        (lambda page: page.ranges.pop(), "has 0 ranges"),
        (swap_transaction, "does not prove the outcome"),
        (change_outcome, "does not prove the outcome"),
        (truncate_proof, "bytes"),
    ]
    with Client(devnet / "genesis.toml") as client:
        send_payments(client, devnet, [1, 2, 3])
        client.timeout_s = 1
        for alter, cause in alterations:
            with pytest.MonkeyPatch.context() as monkeypatch:
                alter_responses(monkeypatch, alter)
                errors: list[str] = []
                # The last attempt of a call may end with its timeout instead.
                while not any(cause in error for error in errors):
                    assert len(errors) < 20, errors
                    with pytest.raises(UnavailableError) as error_info:
                        read_entries(client, account="bob")
                    errors.append(str(error_info.value))


def test_absence_comes_from_one_node_and_needs_its_signatures(
    devnet: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with Client(devnet / "genesis.toml") as client:
        send_payments(client, devnet, [1])
        responses: list[Any] = []
        alter_responses(monkeypatch, responses.append)
        assert client.find_receipt("alice", 2) is None
        with pytest.raises(UnknownAccountError):
            client.get_account("nobody")
        # The lookup is repeated at the current height.
        assert len(responses) == 3
        assert client.find_payment("member-0", uuid.uuid4()) is None
        assert client.find_payment("member-0", "R") is None

        # A replayed answer has the signatures of another nonce.
        alter_responses(monkeypatch, lambda response: response.CopyFrom(responses[0]))
        client.timeout_s = 1
        with pytest.raises(UnavailableError):
            client.find_receipt("alice", 2)


@pytest.mark.parametrize("text", ["", "1.2", "1.2.3.4", "-1", "1.2.x"])
def test_invalid_cursor_is_refused(text: str) -> None:
    with pytest.raises(FormatError, match="invalid cursor"):
        FeedCursor.parse_text(text)


def test_example_pays_once_and_finds_the_payment_in_the_feed(devnet: Path) -> None:
    example = Path(__file__).parents[1] / "examples/pay_and_follow.py"
    command = [sys.executable, str(example), str(devnet), "INVOICE-1"]
    outputs = [subprocess.check_output(command, text=True, timeout=120) for _ in range(2)]
    with Client(devnet / "genesis.toml") as client:
        (entry,) = read_entries(client, account="bob")
    assert outputs[0] == outputs[1]
    assert outputs[0].endswith(f"the feed continues at {entry.next_cursor}\n")


def test_reader_soon_leaves_the_first_node_that_holds_it_back(
    devnet: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    call_method, connections = Connection.call_method, list[Connection]()

    def delay_page(connection: Connection, method: str, request: Any, *arguments: Any) -> Any:
        if method == "GetFeed":
            request.max_bytes = 32_000
            connections.append(connection)
            time.sleep(1.1 * (connection is connections[0]))
        return call_method(connection, method, request, *arguments)

    with Client(devnet / "genesis.toml") as client:
        send_payments(client, devnet, [1] * 600)
        monkeypatch.setattr(Connection, "call_method", delay_page)
        pages = client.read_feed(account="bob")
        assert [next(pages).is_at_head for _ in range(3)] == [False] * 3
    assert connections[-1] is not connections[0]
