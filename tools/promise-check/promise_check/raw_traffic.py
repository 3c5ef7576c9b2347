"""What a raw client sends: valid, repeated, conflicting and unauthorized transactions; reads."""

import contextlib
import random
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from vatrena.v1 import ledger_pb2

from .encoding import InvalidDataError, derive_public_key
from .log import verify_stream
from .payment_ids import DAY_MS
from .raw_client import RawClient
from .transaction import CANCELLATION, Details, Kind, Operation
from .wallet import OPENING_BALANCE, Wallet

_WHOLE_LOG_CONTENTS = ["LOG_CONTENT_HEADERS", "LOG_CONTENT_TRANSACTIONS", "LOG_CONTENT_OUTCOMES"]
_NONCE_BYTES = 16
_FEED_INTERVAL_S = 0.1
_FEED_STREAM_DURATION_S = 1.0
_READ_TIMEOUT_S = 1.0
_READ_INTERVAL_S = 0.02
_READER_THREADS = 2
_LOG_STREAM_TIMEOUT_S = 0.5
_REMITTANCE_SIZES = [0, 16, 300, 4_000, 65_000]
_REMITTANCE_WEIGHTS = [40, 40, 18, 1.8, 0.2]
_IDS_PER_SECOND = 24
_MAX_AMOUNT = OPENING_BALANCE // 2
"""Large enough that outcomes depend on the order of execution."""


class RawTraffic:
    def __init__(self, client: RawClient, wallet: Wallet) -> None:
        self._client, self._wallet = client, wallet
        # Only the first account changes its key, and only the second is frozen.
        self._rotated, *self._payers = self._accounts = wallet.list_accounts()
        self._member = wallet.genesis.validators[0].name
        self._currency = wallet.genesis.currencies[0]
        self._sent_payments: list[bytes] = []
        self._actions: dict[Callable[[str], None], int] = {
            self._send_payment: 25,
            self._send_payment_with_ids: 30,
            self._send_duplicates: 10,
            self._send_conflicting_payments: 10,
            self._send_old_payment: 8,
            self._send_rejected_payment: 6,
            self._send_invalid_transaction: 6,
            self._send_wrong_key: 3,
            self._send_expiring_payment: 4,
            self._send_administrative_transaction: 5,
            self._send_key_rotation: 3,
        }

    def run_until(self, end_time_s: float, rate: float) -> None:
        readers = [self._read_state] * _READER_THREADS
        readers += [self._read_log, self._read_feeds, self._stream_feeds]
        with ThreadPoolExecutor(len(readers)) as executor:
            futures = [executor.submit(reader, end_time_s) for reader in readers]
            self._send_competing_voids(self._payers[-1])
            while time.time() < end_time_s:
                [action] = random.choices(list(self._actions), list(self._actions.values()))
                action(random.choice(self._payers))
                self._client.resend_overdue()
                time.sleep(random.expovariate(rate))
            for future in futures:
                future.result()

    def _build_payment(self) -> Operation:
        amount = random.randint(1, _MAX_AMOUNT)
        return Operation(Kind.PAY, random.choice(self._accounts), amount, self._currency.code)

    def _send_once(self, data: bytes) -> None:
        self._client.send_copies(data, self._client.choose_validators(1))

    def _send_payment(self, payer: str, copy_count: int = 1) -> None:
        remittance = random.randbytes(*random.choices(_REMITTANCE_SIZES, _REMITTANCE_WEIGHTS))
        data = self._wallet.sign_operation(payer, self._build_payment(), remittance=remittance)
        self._sent_payments.append(data)
        self._client.submit_transaction(data, copy_count)

    def _send_duplicates(self, payer: str) -> None:
        self._send_payment(payer, random.randint(2, len(self._wallet.genesis.validators) + 1))

    def _send_conflicting_payments(self, payer: str) -> None:
        sequence = self._wallet.take_sequence(payer)
        for _ in range(random.randint(2, 3)):
            data = self._wallet.sign_operation(payer, self._build_payment(), sequence=sequence)
            self._sent_payments.append(data)
            self._client.submit_transaction(data)

    def _send_payment_with_ids(self, payer: str) -> None:
        """Send up to three of the few ids that all raw clients use in this second and the last."""

        def choose_uuid() -> uuid.UUID:
            number = int((time.time() - 2 * random.random()) * _IDS_PER_SECOND)
            return uuid.UUID(int=self._wallet.run_id << 96 | number, version=4)

        def choose_text() -> str:
            value = choose_uuid()
            spellings = [str(value), value.hex.upper(), value.urn, f"{{{value}}}"]
            return random.choice([*spellings, f"ID-{value}", f"id-{value}"])

        today, mask = int(time.time() * 1000) // DAY_MS, random.randint(1, 7)
        is_dated = self._wallet.genesis.id_retention_days is not None or random.randrange(3)
        details = Details(
            member=0,
            uetr=choose_uuid().bytes if mask & 1 else None,
            reference=choose_text() if mask & 2 else None,
            instruction_id=choose_text() if mask & 4 else None,
            business_date=today + random.randrange(2) if is_dated else None,
        )
        for _ in range(random.choice([1, 1, 2])):
            operation = self._build_payment() if random.randrange(5) else CANCELLATION
            data = self._wallet.sign_operation(payer, operation, details=details)
            self._sent_payments.append(data)
            self._client.submit_transaction(data, random.choice([1, 1, 3]))

    def _send_competing_voids(self, payer: str) -> None:
        """Send two voids with a common id, so that every record has a duplicate with a holder."""
        uetr, today = uuid.uuid4().bytes, int(time.time() * 1000) // DAY_MS
        for reference in (None, uetr.hex()):
            details = Details(0, uetr, reference, business_date=today)
            data = self._wallet.sign_operation(payer, CANCELLATION, details=details)
            self._client.submit_transaction(data)

    def _send_old_payment(self, _payer: str) -> None:
        if self._sent_payments:
            self._send_once(random.choice(self._sent_payments))

    def _send_rejected_payment(self, payer: str) -> None:
        payee, code = random.choice(self._accounts), self._currency.code
        operations = [
            Operation(Kind.PAY, payee, 10**15, code),
            Operation(Kind.PAY, payee, 2**64 - 1, code),
            Operation(Kind.PAY, payee, 0, code),
            Operation(Kind.PAY, payee, 1, "XXX"),
            Operation(Kind.PAY, "no-such-account", 1, code),
            Operation(Kind.ISSUE, payer, 1),
            Operation(Kind.ROTATE_KEY, self._rotated, key=self._currency.issuer_key),
        ]
        operation = random.choice(operations)
        self._client.submit_transaction(self._wallet.sign_operation(payer, operation))

    def _send_invalid_transaction(self, payer: str) -> None:
        """Send invalid bytes with the sequence that the payer's next payment will use."""
        sequence, payment = self._wallet.get_next_sequence(payer), self._build_payment()
        valid = self._wallet.sign_operation(payer, payment, sequence=sequence, remittance=b"0")
        variants = [
            valid[:-64] + random.randbytes(64),
            valid[:-65] + b"1" + valid[-64:],
            valid[: random.randrange(100)],
            self._wallet.sign_operation(payer, payment, sequence=sequence, chain_id=bytes(32)),
        ]
        if self._sent_payments:
            # The id excludes the signature, so this has the id of a valid transaction.
            variants.append(self._sent_payments[-1][:-64] + valid[-64:])
        self._send_once(random.choice(variants))

    def _send_wrong_key(self, payer: str) -> None:
        payer = random.choice([payer, payer, "no-such-account"])
        sequence, key = self._wallet.get_next_sequence(payer), random.randbytes(32)
        payment = self._build_payment()
        self._send_once(
            self._wallet.sign_operation(payer, payment, sequence=sequence, secret_key=key)
        )

    def _send_expiring_payment(self, payer: str) -> None:
        validity_ms, payment = random.randint(-50, 150), self._build_payment()
        self._send_once(self._wallet.sign_operation(payer, payment, validity_ms=validity_ms))

    def _send_administrative_transaction(self, account: str) -> None:
        amount, issuer = random.randint(1, _MAX_AMOUNT), self._currency.issuer
        signer, operation = random.choice(
            [
                (issuer, Operation(Kind.ISSUE, account, amount)),
                (issuer, Operation(Kind.REDEEM, account, amount)),
                (issuer, Operation(Kind.SET_CREDIT_LIMIT, account, amount)),
                (self._member, Operation(Kind.SET_FROZEN, self._payers[0], random.randrange(2))),
            ]
        )
        self._client.submit_transaction(self._wallet.sign_operation(signer, operation), 2)

    def _send_key_rotation(self, _payer: str) -> None:
        """Race a key rotation with a payment under the old or the new key."""
        keys = [self._wallet.get_secret_key(f"{self._rotated}-{index}") for index in range(2)]
        key = derive_public_key(random.choice(keys))
        rotation = Operation(Kind.ROTATE_KEY, self._rotated, key=key)
        self._client.submit_transaction(self._wallet.sign_operation(self._member, rotation))
        payment, secret_key = self._build_payment(), random.choice(keys)
        self._send_once(self._wallet.sign_operation(self._rotated, payment, secret_key=secret_key))

    def _read_state(self, end_time_s: float) -> None:
        names = [*self._accounts, self._currency.issuer, self._member, "no-such-account"]
        while time.time() < end_time_s:
            last_committed, payer = self._client.last_committed, random.choice(self._payers)
            # Height 0 makes a validator that is catching up answer at once.
            height = random.choice([0, self._client.high_water_mark, self._client.high_water_mark])
            sequence = self._wallet.get_next_sequence(payer) - int(random.expovariate(0.03))
            if last_committed is not None and random.randrange(2):
                payer, sequence = last_committed.payer, last_committed.sequence
            lookup = ledger_pb2.GetSettlementRequest(
                payer=payer, sequence=max(sequence, 0), minimum_height=height
            )
            account = ledger_pb2.GetAccountRequest(
                name=random.choice(names), minimum_height=height, with_sequences=height % 2 == 0
            )
            # Only a request with a nonce gets a signed absence.
            lookup.nonce = account.nonce = random.choice([b"", random.randbytes(_NONCE_BYTES)])
            head = ledger_pb2.GetHeadRequest(minimum_height=height)
            calls = [("GetSettlement", lookup), ("GetAccount", account), ("GetHead", head)]
            [(method, request)] = random.choices(calls, [3, 2, 1])
            for validator in self._client.choose_validators(1):
                self._client.call_method(validator, method, request, _READ_TIMEOUT_S)
            time.sleep(_READ_INTERVAL_S)

    def _stream_feeds(self, end_time_s: float) -> None:
        """Stream the feed of member 0 and a partition of it in turns, at changing validators."""
        requests = [
            ledger_pb2.GetFeedRequest(member=0),
            ledger_pb2.GetFeedRequest(member=0, partition_index=1, partition_count=3),
        ]
        while time.time() < end_time_s:
            for request in requests:
                for validator in self._client.choose_validators(1):
                    self._client.follow_feed(validator, request, _FEED_STREAM_DURATION_S)
            time.sleep(_FEED_INTERVAL_S)

    def _read_feeds(self, end_time_s: float) -> None:
        """Follow the feeds of member 0 and of some accounts, at another validator for each page."""
        requests = [ledger_pb2.GetFeedRequest(member=0, waits=True)]
        requests += (ledger_pb2.GetFeedRequest(account=name) for name in self._accounts[:3])
        while time.time() < end_time_s:
            request = random.choice(requests)
            request.minimum_height = random.choice([0, self._client.high_water_mark])
            # A reader that starts again needs the heights which a state transfer has skipped.
            if request.account and random.randrange(4) == 0:
                request.ClearField("start")
            for validator in self._client.choose_validators(1):
                page = self._client.call_method(validator, "GetFeed", request, _READ_TIMEOUT_S)
                if isinstance(page, ledger_pb2.GetFeedResponse) and page.ranges:
                    request.start.CopyFrom(page.ranges[-1].end)
            time.sleep(_FEED_INTERVAL_S)

    def _read_log(self, end_time_s: float) -> None:
        next_height = 1
        while time.time() < end_time_s:
            content = random.choice(_WHOLE_LOG_CONTENTS)
            request = ledger_pb2.ReadLogRequest(from_height=next_height, content=content)
            for validator in self._client.choose_validators(1):
                items = self._client.read_log(validator, request, _LOG_STREAM_TIMEOUT_S)
                with contextlib.suppress(InvalidDataError):
                    genesis = self._wallet.genesis
                    for _ in verify_stream(items, request.from_height, request.content, genesis):
                        next_height += 1
            time.sleep(_READ_INTERVAL_S)
