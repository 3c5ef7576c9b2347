"""Reads behind a slow link, from validators that answer nothing, and after a change."""

import contextlib
import os
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import grpc
import pytest

from vatrena import Client, Genesis, Pay, SecretKey
from vatrena._connection import Connection

_PAYMENT_COUNT = 20
_REMITTANCE_BYTES = 60_000
_LINK_BYTES_PER_S = 400_000


def redirect_first_call(monkeypatch: pytest.MonkeyPatch, method: str, port: int) -> list[str]:
    """Send the calls of `method` on the first connection that has one to a server at `port`."""
    calls, faulty = list[str](), list[Connection]()

    def patch_method(name: str) -> None:
        original = getattr(Connection, name)

        def redirect(connection: Connection, called: str, *arguments: Any) -> Any:
            if called == method and not faulty:
                faulty.append(connection)
                connection.close()
                connection._channel = grpc.insecure_channel(
                    f"127.0.0.1:{port}", [("grpc.enable_http_proxy", 0)]
                )
                calls.append(called)
            return original(connection, called, *arguments)

        monkeypatch.setattr(Connection, name, redirect)

    patch_method("call_method")
    patch_method("open_stream")
    return calls


@contextlib.contextmanager
def serve_no_messages(method: str, delay_s: float) -> Iterator[int]:
    """Yield the port of a server that ends each call of `method` with OK after `delay_s`."""
    is_stopping = threading.Event()

    def end_call(*_: object) -> Iterator[bytes]:
        is_stopping.wait(delay_s)
        return iter(())

    handlers: Any = {method: grpc.stream_stream_rpc_method_handler(end_call)}
    service = grpc.method_handlers_generic_handler("vatrena.v1.Ledger", handlers)
    server = grpc.server(ThreadPoolExecutor(2), [service])
    port = server.add_insecure_port("127.0.0.1:0")
    server.start()
    try:
        yield port
    finally:
        is_stopping.set()
        server.stop(None)


def test_empty_response_makes_the_client_ask_another_validator(
    devnet: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    for method in ("GetChanges", "GetAccount", "GetSettlement", "GetFeed"):
        with (
            serve_no_messages(method, 0) as port,
            monkeypatch.context() as patch,
            Client(devnet / "genesis.toml") as client,
        ):
            calls = redirect_first_call(patch, method, port)
            assert client.get_balance("bob") == 1_000_000
            assert client.find_receipt("alice", 1) is None
            assert list(client.read_feed(account="bob"))
            assert calls == [method]


def test_log_reader_leaves_a_silent_validator(
    devnet: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with (
        serve_no_messages("ReadLog", 100) as port,
        Client(devnet / "genesis.toml", timeout_s=8) as client,
    ):
        calls = redirect_first_call(monkeypatch, "ReadLog", port)
        assert next(client.follow_log()).height == 1
        assert calls


@contextlib.contextmanager
def limit_downlink(
    genesis: Genesis, link_bytes_per_s: int = _LINK_BYTES_PER_S
) -> Iterator[Genesis]:
    """Yield `genesis` with the addresses of proxies that forward `link_bytes_per_s` each."""

    def forward_bytes(source: socket.socket, target: socket.socket, bytes_per_s: float) -> None:
        with contextlib.suppress(OSError):
            while content := source.recv(16_384):
                time.sleep(len(content) / bytes_per_s)
                target.sendall(content)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)

    def accept_connections(listener: socket.socket, address: str) -> None:
        host, _, port = address.rpartition(":")
        with contextlib.suppress(OSError):
            while True:
                near = stack.enter_context(listener.accept()[0])
                far = stack.enter_context(socket.create_connection((host, int(port))))
                for arguments in (near, far, float("inf")), (far, near, link_bytes_per_s):
                    threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()

    with contextlib.ExitStack() as stack:
        addresses = []
        for address in genesis.api_addresses:
            listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
            addresses.append(f"127.0.0.1:{listener.getsockname()[1]}")
            arguments = listener, address
            threading.Thread(target=accept_connections, args=arguments, daemon=True).start()
        yield replace(genesis, api_addresses=tuple(addresses))


def test_readers_advance_on_a_slow_link(devnet: Path) -> None:
    key = SecretKey.load_file(devnet / "keys/alice.key")
    with Client(devnet / "genesis.toml") as client:
        remittance, operation = b"x" * _REMITTANCE_BYTES, Pay("bob", "EUR", 1)
        client.submit_transactions(
            [
                client.sign_operation(key, "alice", sequence, operation, remittance)
                for sequence in range(1, _PAYMENT_COUNT + 1)
            ]
        )
        genesis = client.genesis
    # The payments take 3 s on the link, which is 15 attempt timeouts.
    with limit_downlink(genesis) as proxied, Client(proxied, timeout_s=60) as client:
        client._pool.attempt_timeout_s = 0.2
        pages = client.read_feed(account="bob")
        assert sum(len(page.entries) for page in pages) == _PAYMENT_COUNT
        blocks, result_count = client.follow_log(), 0
        while result_count < _PAYMENT_COUNT:
            result_count += len(next(blocks).results)


def test_own_settlements_advance_on_a_slow_link_while_a_validator_is_down(devnet: Path) -> None:
    key = SecretKey.load_file(devnet / "keys/alice.key")
    with Client(devnet / "genesis.toml") as client:
        remittance, operation = b"x" * _REMITTANCE_BYTES, Pay("bob", "EUR", 1)
        transaction = client.sign_operation(key, "alice", 1, operation, remittance)
        height, genesis = client.submit_until_final(transaction).height, client.genesis
    pid = int((devnet / "validator-2/node.pid").read_text())
    os.kill(pid, signal.SIGKILL)
    # The block takes 0.6 s on each link, which is three attempt timeouts.
    with limit_downlink(genesis, 100_000) as proxied, Client(proxied, timeout_s=50) as client:
        client._pool.attempt_timeout_s = 0.2
        block = next(client.follow_own_settlements(height))
    assert [result.id for result, _ in block.results] == [transaction.id]


@pytest.mark.parametrize("is_validator_slow", [False, True])
def test_log_stream_is_replaced_only_for_its_own_delay(
    devnet: Path, monkeypatch: pytest.MonkeyPatch, is_validator_slow: bool
) -> None:
    stream_count, offset_s, open_stream = 0, 0.0, Connection.open_stream

    def delay_response(response: Any) -> Any:
        nonlocal offset_s
        offset_s += 1_000 * is_validator_slow
        return response

    @contextlib.contextmanager
    def count_stream(*arguments: Any) -> Iterator[Any]:
        nonlocal stream_count
        stream_count += 1
        with open_stream(*arguments) as responses:
            yield map(delay_response, responses)

    clock = SimpleNamespace(
        monotonic=lambda: time.monotonic() + offset_s,
        time=lambda: time.time() + offset_s,
        sleep=time.sleep,
    )
    monkeypatch.setattr("vatrena._readers.time", clock)
    monkeypatch.setattr(Connection, "open_stream", count_stream)
    with Client(devnet / "genesis.toml", timeout_s=100) as client:
        client._pool.attempt_timeout_s = 100
        blocks = client.follow_own_settlements()
        for height in 1, 2, 3:
            assert next(blocks).height == height
            offset_s += 1_000
    assert stream_count == client.genesis.get_quorum() * (3 if is_validator_slow else 1)


def test_first_call_can_name_an_added_member_or_currency(binary: str, devnet: Path) -> None:
    def run_command(arguments: str) -> str:
        command = [binary, *arguments.split()]
        return subprocess.check_output(command, cwd=devnet, text=True).strip()

    run_command("member init --dir bank-d --name bank-d --host 127.0.0.1 --base-port 23990")
    issuer_key = run_command("key generate keys/issuer-chf.key")
    options = f"--add-member bank-d/descriptor.toml --add-currency CHF:2={issuer_key}"
    run_command(f"change propose --output change.toml {options}")
    for member in ("member-0", "member-1"):
        run_command(f"change approve change.toml --member {member} --output {member}.approval")
    run_command("change submit --timeout 100 change.toml member-0.approval member-1.approval")
    for arguments in ("account open anna", "account open beat"):
        run_command(f"{arguments} --currency CHF")
    run_command("issue anna --amount 20")

    key, genesis_path = SecretKey.load_file(devnet / "keys/anna.key"), devnet / "genesis.toml"
    with Client(genesis_path) as client:
        assert client.send_payment(
            key, payer="anna", payee="beat", amount="12.50", currency="CHF", sequence=1
        ).is_settled
    with Client(genesis_path) as client:
        assert client.find_payment("bank-d", "INV-17") is None
    with Client(genesis_path) as client:
        assert list(client.read_feed(member="bank-d"))
