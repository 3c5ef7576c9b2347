"""Runs the client processes against a live network, and then collects each validator's log."""

import collections
import contextlib
import multiprocessing
import random
import shutil
import subprocess
import tempfile
import time
import tomllib
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

from vatrena.v1 import ledger_pb2

from .access import generate_forbidden_calls
from .encoding import Reader, derive_public_key
from .genesis import Genesis
from .keys import KEY_FILE_PREFIX, load_administrative_keys
from .log import BlockHeader
from .raw_client import RawClient, connect_validator, stream_log
from .raw_traffic import RawTraffic
from .record import COLLECTOR, FinalCollection, LogRead, Network, RecordWriter
from .shipped_clients import CommandLineClient, LibraryClient
from .shipped_traffic import generate_calls
from .transaction import Kind, Operation
from .wallet import OPENING_BALANCE, Wallet

_CLIENT_KINDS = ["raw", "raw", "library", "cli", "cli"]
_ACCOUNT_COUNT = 12
_SETUP_TIMEOUT_S = 60.0
_RETRY_INTERVAL_S = 0.2
_RUN_ID_BITS = 20
_MAX_LOG_PROCESSES = 8


@dataclass(frozen=True)
class RecorderOptions:
    network_directory: Path
    program: Path
    """The `vatrena` binary."""
    output_path: Path
    end_time_s: float
    rate: float
    """Actions per second of each raw client."""
    recovery_timeout_s: float
    """The limit of each step after the load, which waits for the validators to recover."""


def record_clients(options: RecorderOptions) -> None:
    directory = options.network_directory
    genesis_toml = (directory / "genesis.toml").read_text()
    genesis = Genesis.parse_toml(genesis_toml)
    accounts_file = (directory / "accounts.csv").read_bytes() if genesis.accounts_sha256 else b""
    keys = load_administrative_keys(directory, genesis)
    configs = (tomllib.loads(path.read_text()) for path in directory.glob("validator-*/node.toml"))
    is_public = any(config.get("anonymous_access") for config in configs)
    client_kinds = _CLIENT_KINDS if is_public else [*_CLIENT_KINDS, "unauthorized"]
    options.output_path.unlink(missing_ok=True)
    with tempfile.TemporaryDirectory() as temporary_directory:
        member = genesis.validators[0].name
        credential_path = _issue_credential(
            options, member, keys[member], Path(temporary_directory)
        )
        keyring_pem = (directory / "keys" / f"{member}.keyring").read_text()
        run_id = random.getrandbits(_RUN_ID_BITS)
        wallet = Wallet(genesis, keys, credential_path, run_id, _ACCOUNT_COUNT)
        with (
            contextlib.closing(RecordWriter(options.output_path, COLLECTOR)) as writer,
            contextlib.closing(RawClient(genesis, credential_path, writer)) as client,
        ):
            writer.write_event(Network(genesis_toml, accounts_file, keyring_pem))
            _open_accounts(client, wallet)
            with _create_process_pool(len(client_kinds)) as executor:
                futures = [
                    executor.submit(
                        _run_client,
                        kind,
                        replace(wallet, client_index=index),
                        options,
                        Path(temporary_directory),
                    )
                    for index, kind in enumerate(client_kinds, 1)
                ]
            part_paths = [future.result() for future in futures]
            _collect_final_state(client, wallet, writer, options.recovery_timeout_s)
        with options.output_path.open("ab") as output:
            output.writelines(path.read_bytes() for path in part_paths)


def _issue_credential(options: RecorderOptions, member: str, key: bytes, directory: Path) -> Path:
    """Have `member` issue two credentials in `directory`, and return the one of every scope."""
    key_path = directory / "keys" / f"{member}.key"
    key_path.parent.mkdir()
    key_path.touch(0o600)
    key_path.write_text(KEY_FILE_PREFIX + key.hex() + "\n")
    shutil.copy(options.network_directory / "keys" / f"{member}.keyring", key_path.parent)
    shutil.copy(options.network_directory / "genesis.toml", directory)
    (directory / "client.toml").touch()
    for name, scopes in [("check", "submit,read-all"), ("submitter", "submit")]:
        arguments = ["credential", "issue", name, f"--scope={scopes}", "--config=client.toml"]
        command = [str(options.program.resolve()), *arguments]
        subprocess.run(command, cwd=directory, stdout=subprocess.DEVNULL, check=True)
    return directory / "check.pem"


def _open_accounts(client: RawClient, wallet: Wallet) -> None:
    member, currency = wallet.genesis.validators[0].name, wallet.genesis.currencies[0]
    for signer in (member, currency.issuer):
        for name in wallet.list_accounts():
            key = derive_public_key(wallet.get_secret_key(name))
            opening = Operation(Kind.OPEN_ACCOUNT, name, currency=currency.code, key=key)
            operation = (
                opening if signer == member else Operation(Kind.ISSUE, name, OPENING_BALANCE)
            )
            client.submit_transaction(wallet.sign_operation(signer, operation), 2)
        if not client.wait_for_settlements(_SETUP_TIMEOUT_S):
            raise TimeoutError(f"{signer}'s transactions did not settle in {_SETUP_TIMEOUT_S} s")


def _run_client(kind: str, wallet: Wallet, options: RecorderOptions, directory: Path) -> Path:
    """Run one client process, and return the path of its part of the record."""
    name = f"{kind}-{wallet.client_index}"
    path = directory / f"{name}.jsonl.gz"
    genesis_path = (options.network_directory / "genesis.toml").resolve()
    with contextlib.closing(RecordWriter(path, name)) as writer:
        if kind == "raw":
            raw_client = RawClient(wallet.genesis, wallet.credential_path, writer)
            with contextlib.closing(raw_client):
                RawTraffic(raw_client, wallet).run_until(options.end_time_s, options.rate)
                raw_client.wait_for_settlements(options.recovery_timeout_s)
        elif kind == "unauthorized":
            submitter_path = directory / "submitter.pem"
            for call in generate_forbidden_calls(wallet, submitter_path, options.end_time_s):
                writer.write_event(call)
        else:
            client = (
                LibraryClient(wallet, genesis_path)
                if kind == "library"
                else CommandLineClient(wallet, genesis_path, options.program, directory / name)
            )
            for event in generate_calls(client, wallet, options.end_time_s):
                writer.write_event(event)
    return path


def _collect_final_state(
    client: RawClient, wallet: Wallet, writer: RecordWriter, timeout_s: float
) -> None:
    genesis, start_time_s = wallet.genesis, time.time()
    validators = range(len(genesis.validators))
    *_, payee, payer = wallet.list_accounts()
    payment = Operation(Kind.PAY, payee, 1, genesis.currencies[0].code)
    for validator in validators:
        client.submit_transaction(wallet.sign_operation(payer, payment), 1, validator)
    client.wait_for_settlements(timeout_s)

    accounts = [*wallet.list_accounts(), genesis.currencies[0].issuer]
    minimum_height = client.high_water_mark

    def read_accounts(validator: int) -> None:
        deadline_s = time.time() + timeout_s
        for name in accounts:
            request = ledger_pb2.GetAccountRequest(
                name=name, minimum_height=minimum_height, with_sequences=True
            )
            while (remaining_s := deadline_s - time.time()) > 0:
                if client.call_method(validator, "GetAccount", request, remaining_s):
                    break
                time.sleep(_RETRY_INTERVAL_S)

    with ThreadPoolExecutor(len(validators)) as executor:
        list(executor.map(read_accounts, validators))
    # No block that a client has seen so far can have a later timestamp.
    end_ms = int(time.time() * 1000) + genesis.max_clock_skew_ms
    writer.write_event(FinalCollection(accounts, end_ms, time_s=start_time_s))
    # Threads would share one core, on which gRPC delivers only about 3,000 items a second.
    with _create_process_pool(min(len(validators), _MAX_LOG_PROCESSES)) as pool:
        futures = [pool.submit(read_whole_log, wallet, v, end_ms, timeout_s) for v in validators]
        while futures:
            for read in futures.pop().result():
                writer.write_event(read)


def read_whole_log(wallet: Wallet, validator: int, end_ms: int, timeout_s: float) -> list[LogRead]:
    """Return every attempt to read the log from height 1 through the first block after `end_ms`."""
    request = ledger_pb2.ReadLogRequest(from_height=1, content=ledger_pb2.LOG_CONTENT_OUTCOMES)
    deadline_s = max(end_ms / 1000, time.time()) + timeout_s
    entry = wallet.genesis.validators[validator]
    reads: list[LogRead] = []
    while (remaining_s := deadline_s - time.time()) > 0:
        reads.append(LogRead(validator, request.from_height, request.content, []))
        timestamps_ms: collections.deque[int] = collections.deque()
        with (
            contextlib.suppress(ConnectionError),
            contextlib.closing(connect_validator(entry, wallet.credential_path)) as connection,
        ):
            for response in stream_log(connection, request, remaining_s):
                reads[-1].items.append(response.SerializeToString())
                if response.HasField("block"):
                    timestamps_ms.append(BlockHeader.read_from(Reader(response.block)).timestamp_ms)
                elif response.HasField("outcomes") and timestamps_ms.popleft() > end_ms:
                    return reads
        time.sleep(_RETRY_INTERVAL_S)
    return reads


def _create_process_pool(process_count: int) -> ProcessPoolExecutor:
    # gRPC does not survive a fork.
    return ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn"))
