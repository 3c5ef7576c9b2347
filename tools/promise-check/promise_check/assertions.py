"""Checks the answers that rest on an assertion: pages of feeds, and signed absences."""

import bisect
import collections
from collections.abc import Iterable

from vatrena.v1 import ledger_pb2

from .certificate import ASSERTION_DOMAIN, read_signature_list, verify_signatures
from .encoding import (
    InvalidDataError,
    decode_value,
    encode_integer,
    encode_name,
    hash_message,
    require_condition,
)
from .history import Entry, History
from .proofs import ReceiptVerifier
from .record import UnaryRead
from .transaction import Outcome

Position = tuple[int, int, int]

_ACCOUNT_ABSENT, _CLAIM_UNUSED, _FEED_RANGE = b"\0", b"\1", b"\2"


def encode_absence(
    request: ledger_pb2.GetAccountRequest | ledger_pb2.GetSettlementRequest,
) -> bytes:
    """Return the predicate that answers `request`, which names an account or a sequence."""
    if isinstance(request, ledger_pb2.GetAccountRequest):
        return _ACCOUNT_ABSENT + request.nonce + encode_name(request.name)
    claim = b"\0" + encode_name(request.payer) + encode_integer(request.sequence)
    return _CLAIM_UNUSED + request.nonce + claim + encode_integer(request.business_date, 2)


def convert_cursor(cursor: ledger_pb2.Cursor) -> Position:
    return cursor.height, cursor.batch_index, cursor.transaction_index


def _encode_position(position: Position) -> bytes:
    return b"".join(map(encode_integer, position, (8, 4, 4)))


def _encode_list(elements: Iterable[bytes]) -> bytes:
    encoded = list(elements)
    return encode_integer(len(encoded), 4) + b"".join(encoded)


def _encode_subject(request: ledger_pb2.GetFeedRequest) -> bytes:
    if request.account:
        return b"\1" + encode_name(request.account)
    member = encode_integer(request.member, 2)
    if request.partition_count > 1:
        return b"\2" + member + bytes([request.partition_index, request.partition_count])
    return b"\0" + member


def _is_in_partition(position: Position, request: ledger_pb2.GetFeedRequest) -> bool:
    """Apply the rule for entries that are no part of an instant payment, return or recall."""
    return sum(position) % 65_536 % max(request.partition_count, 1) == request.partition_index


def _complete_proofs(page: ledger_pb2.GetFeedResponse) -> None:
    """Append to each proof of a streamed page the bytes that it shares with the previous one."""
    previous = b""
    for entry, shared_size in zip(page.entries, page.shared_proof_bytes, strict=False):
        require_condition(
            shared_size <= len(previous),
            f"a proof shares {shared_size} bytes with one of {len(previous)}",
        )
        previous = entry.proof = entry.proof + previous[len(previous) - shared_size :]


class AssertionChecker:
    def __init__(self, history: History) -> None:
        self._history = history
        self._feeds: dict[str | int, list[Entry]] = collections.defaultdict(list)
        """By account name or member index, the feed that docs/feeds.md defines."""
        for entry in history.entries:
            for subject in self._list_subjects(entry):
                self._feeds[subject].append(entry)

    def verify_assertion(
        self, answer: ledger_pb2.Absence | ledger_pb2.FeedRange, predicate: bytes
    ) -> int:
        """Return the epoch of the signatures."""
        genesis = self._history.genesis
        statement = encode_integer(answer.height) + encode_integer(answer.timestamp_ms) + predicate
        entries = decode_value(answer.signatures, read_signature_list)
        return verify_signatures(entries, genesis, ASSERTION_DOMAIN, statement)

    def check_page(self, event: UnaryRead) -> None:
        """Require that the page has exactly the replay's entries, and that those are asserted."""
        request = ledger_pb2.GetFeedRequest.FromString(event.request)
        response = ledger_pb2.GetFeedResponse.FromString(event.response)
        subject, encoded_subject = request.account or request.member, _encode_subject(request)
        _complete_proofs(response)
        require_condition(bool(response.ranges), "a page has no range")
        start, feed, expected = convert_cursor(request.start), self._feeds[subject], list[Entry]()
        for item in response.ranges:
            end = convert_cursor(item.end)
            require_condition(
                start <= end <= (item.height + 1, 0, 0),
                f"a range from {start} ends at {end}, and asserts block {item.height}",
            )
            first, last = (
                bisect.bisect_left(feed, p, key=lambda e: e.position) for p in (start, end)
            )
            prefix = _FEED_RANGE + encoded_subject + _encode_position(start) + _encode_position(end)
            entries = [e for e in feed[first:last] if _is_in_partition(e.position, request)]
            self._verify_range(item, prefix, [entry.position for entry in entries])
            expected += entries
            start = end
        height = response.ranges[-1].height
        require_condition(
            height >= request.minimum_height,
            f"stale page at height {height}, expected at least {request.minimum_height}",
        )
        verifier, actual = ReceiptVerifier(self._history.genesis), []
        for message in response.entries:
            settlement = verifier.verify_settlement(message)
            self._history.check_settlement(settlement, event)
            actual.append(settlement.transaction.id)
        require_condition(
            actual == [entry.transaction.id for entry in expected],
            f"the page of {subject} up to {start} has {len(actual)} entries, "
            f"which are not the replay's {len(expected)}",
        )
        self._history.findings.counts["feed pages"] += 1
        self._history.findings.counts["feed entries"] += len(actual)
        self._history.findings.counts["streamed pages"] += event.method == "FollowFeed"

    def _verify_range(
        self, item: ledger_pb2.FeedRange, prefix: bytes, positions: list[Position]
    ) -> None:
        """Verify the assertion of a range, whose digest covers the results of ended epochs."""
        history, errors = self._history, []
        for epoch, ended_height in enumerate([0, *history.boundary_heights]):
            heights = sorted({height for height, _, _ in positions if height <= ended_height})
            domain, message = (
                "vatrena/4/feed-positions",
                _encode_list(map(_encode_position, positions)),
            )
            if heights:
                domain = "vatrena/5/feed-entries"
                message += _encode_list(history.result_headers[h].encode_bytes() for h in heights)
            try:
                signed_epoch = self.verify_assertion(item, prefix + hash_message(domain, message))
                require_condition(signed_epoch == epoch, "a range omits results of ended epochs")
                return
            except InvalidDataError as error:
                errors.append(error)
        raise errors[0]

    def _list_subjects(self, entry: Entry) -> set[str | int]:
        transaction = entry.transaction
        names = {transaction.payer}
        if entry.outcome == Outcome.SETTLED and transaction.operation.account:
            names.add(transaction.operation.account)
        accounts = (self._history.ledger.get_account(name, entry.position[0]) for name in names)
        return {*names, *(a.member for a in accounts if a and a.member is not None)}
