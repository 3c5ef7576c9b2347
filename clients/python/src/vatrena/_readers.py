"""Reads feeds and the log from changing validators, so that none can hold a reader back."""

import contextlib
import itertools
import time
from collections.abc import Callable, Generator, Iterator
from dataclasses import replace
from typing import TypeVar

from ._connection import Connection
from ._validators import ValidatorPool
from .assertion import (
    FeedCursor,
    Subject,
)
from .errors import (
    VerificationError,
)
from .feed import FeedEntry, FeedPage, create_request, verify_page
from .genesis import Genesis
from .log import Block, BlockResults, Settlements, verify_blocks, verify_settlements
from .recovery import check_cursor
from .v1 import ledger_pb2

# A validator could hold a reader back, so a log stream moves to the next one once it has waited
# this many attempt timeouts for blocks that were older than `_MAX_PAGE_AGE_MS`.
_LOG_STREAM_TIMEOUT_FACTOR = 3
# A feed stays at its validator only while the pages reach a block of at most this age.
_MAX_PAGE_AGE_MS = 2_000
# A node's rate for reads grows only while it is used. So a reader that is behind stays at one node
# for some time, if each page has entries of `_LARGE_PAGE_BYTES`. That time begins well below the
# timeout of an instant payment, since the node may be the cause, and doubles with each node.
_MIN_CATCH_UP_DURATION_S = 2
_MAX_CATCH_UP_DURATION_S = 20
_LARGE_PAGE_BYTES = 16 << 10

_Item = TypeVar("_Item", Block, tuple[Block, Settlements])


def read_feed(
    pool: ValidatorPool, subject: Subject, cursor: FeedCursor | None, *, follow: bool
) -> Iterator[FeedPage]:
    cursor = cursor or FeedCursor()
    check_cursor(pool.genesis.recoveries, cursor)
    selected_at_s, catch_up_duration_s = time.monotonic(), _MIN_CATCH_UP_DURATION_S
    for page in _read_pages(pool, subject, cursor, follow=follow):
        # A validator could hold the reader back with short or old pages.
        is_large = not page.is_at_head and page.count_entry_bytes() >= _LARGE_PAGE_BYTES
        is_overdue = time.monotonic() >= selected_at_s + catch_up_duration_s
        if page.is_at_head and time.time() * 1000 <= page.timestamp_ms + _MAX_PAGE_AGE_MS:
            selected_at_s, catch_up_duration_s = time.monotonic(), _MIN_CATCH_UP_DURATION_S
        elif is_overdue or not is_large:
            selected_at_s = time.monotonic()
            pool.queue.rotate(-1)
            if is_overdue:
                catch_up_duration_s = min(2 * catch_up_duration_s, _MAX_CATCH_UP_DURATION_S)
        yield page
        if page.is_at_head and not follow:
            return


def _read_pages(
    pool: ValidatorPool, subject: Subject, cursor: FeedCursor, *, follow: bool
) -> Iterator[FeedPage]:
    """Yield pages without end. Only single calls fail over, so a stream starts after one."""
    while True:
        started_at_s = time.monotonic()
        page = _read_page(pool, subject, cursor, waits=follow)
        index, cursor = pool.queue[0], page.next_cursor
        is_link_fast = time.monotonic() < started_at_s + pool.attempt_timeout_s
        yield page
        if follow and is_link_fast and pool.queue[0] == index:
            with pool.absorb_failure(index):
                for page in _stream_pages(pool, index, subject, cursor):
                    cursor = page.next_cursor
                    yield page


def _stream_pages(
    pool: ValidatorPool, index: int, subject: Subject, start: FeedCursor
) -> Iterator[FeedPage]:
    """Yield pages while the validator at `index` is in use, and while they are recent."""
    connection, entries = pool.connect_validator(index), list[FeedEntry]()
    requests = [create_request(subject, start, pool.high_water_mark, waits=True)]
    with connection.open_stream(
        "FollowFeed", requests, ledger_pb2.GetFeedResponse, None
    ) as responses:
        while pool.queue[0] == index:
            with connection.limit_duration(pool.attempt_timeout_s):
                # A page includes the blocks that the client has seen while this one was buffered.
                for response in responses:
                    page = _verify_next_page(pool, subject, start, response, waits=True)
                    entries.extend(page.entries)
                    start = page.next_cursor
                    if not page.is_at_head or response.ranges[-1].height >= pool.high_water_mark:
                        break
                else:
                    return
            if time.time() > page.timestamp_ms / 1000 + pool.max_answer_age_s:
                return
            pool.raise_high_water_mark(response.ranges[-1].height)
            yield replace(page, entries=tuple(entries))
            entries.clear()


def _verify_next_page(
    pool: ValidatorPool,
    subject: Subject,
    start: FeedCursor,
    response: ledger_pb2.GetFeedResponse,
    *,
    waits: bool,
) -> FeedPage:
    page = verify_page(subject, start, response, pool.genesis, pool.keyring)
    if waits and page.next_cursor == start:
        raise VerificationError(f"the page does not advance beyond cursor {start}")
    return page


def _read_page(
    pool: ValidatorPool, subject: Subject, start: FeedCursor, *, waits: bool
) -> FeedPage:
    def ask_validator(connection: Connection, timeout_s: float) -> FeedPage:
        request = create_request(subject, start, pool.high_water_mark, waits=waits)
        response_type = ledger_pb2.GetFeedResponse
        response = connection.call_method("GetFeed", request, response_type, timeout_s)
        page = _verify_next_page(pool, subject, start, response, waits=waits)
        pool.check_freshness(response.ranges[-1])
        pool.raise_high_water_mark(response.ranges[-1].height)
        return page

    return (pool.read_value if waits else pool.read_current_value)(ask_validator, is_transfer=True)


def follow_log(pool: ValidatorPool, from_height: int) -> Iterator[Block]:
    content = ledger_pb2.LOG_CONTENT_OUTCOMES
    return _follow_stream(pool, from_height, content, verify_blocks, set())


def follow_own_settlements(pool: ValidatorPool, from_height: int) -> Iterator[Block]:
    content = ledger_pb2.LOG_CONTENT_SETTLEMENTS
    while True:
        epoch, occupied = pool.genesis.epoch, set[int]()
        with contextlib.ExitStack() as stack:
            streams = [
                stack.enter_context(
                    contextlib.closing(
                        _follow_stream(pool, from_height, content, verify_settlements, occupied)
                    )
                )
                for _ in range(pool.genesis.get_quorum())
            ]
            # A change makes the client read the block again, from a quorum of the new epoch.
            while True:
                items = [next(stream) for stream in streams if pool.genesis.epoch == epoch]
                if pool.genesis.epoch != epoch:
                    break
                merged = {key: value for _, part in items for key, value in part.items()}
                block, _ = items[0]
                from_height = block.height + 1
                yield replace(
                    block, results=BlockResults(tuple(merged[key] for key in sorted(merged)))
                )


def _follow_stream(
    pool: ValidatorPool,
    from_height: int,
    content: ledger_pb2.LogContent,
    verify_items: Callable[[Iterator[ledger_pb2.ReadLogResponse], int, Genesis], Iterator[_Item]],
    occupied: set[int],
) -> Generator[_Item, None, None]:
    """Yield one item per block, from validators that no other stream has in `occupied`."""
    next_height, epoch = max(from_height, 1), pool.genesis.epoch

    def note_response(response: ledger_pb2.ReadLogResponse) -> ledger_pb2.ReadLogResponse:
        pool.is_answer_started = True
        return response

    def read_items(connection: Connection, timeout_s: float) -> Generator[_Item, None, None]:
        request = ledger_pb2.ReadLogRequest(from_height=next_height, content=content)
        delay_s = 0.0
        with connection.open_stream(
            "ReadLog", [request], ledger_pb2.ReadLogResponse, None
        ) as responses:
            items = verify_items(map(note_response, responses), next_height, pool.genesis)
            while delay_s < _LOG_STREAM_TIMEOUT_FACTOR * timeout_s:
                # The time between two items is spent by the caller or by other streams.
                started_at_s = time.monotonic()
                with connection.limit_duration(timeout_s):
                    item = next(items)
                block = item if isinstance(item, Block) else item[0]
                if abs(time.time() * 1000 - block.timestamp_ms) > _MAX_PAGE_AGE_MS:
                    delay_s += time.monotonic() - started_at_s
                yield item

    def start_stream(
        connection: Connection, timeout_s: float
    ) -> tuple[int, _Item, Generator[_Item, None, None]]:
        items = read_items(connection, timeout_s)
        index, first_item = pool.queue[0], next(items)
        if is_occupied(index):
            items.close()
            raise ConnectionError("it serves another stream, and too many others deny access")
        return index, first_item, items

    def is_occupied(index: int) -> bool:
        # After a change, the other streams may occupy every validator that remains.
        return index in occupied and pool.genesis.epoch == epoch

    def is_excluded(index: int) -> bool:
        # Once no quorum can serve, the occupied validators are asked for their denials.
        spare_count = len(pool.queue) - pool.genesis.get_quorum()
        return is_occupied(index) and len(pool.denials) <= spare_count

    while True:
        subject = f"block {next_height}"
        index, first_item, items = pool.read_value(
            start_stream, is_excluded, subject, is_transfer=True
        )
        occupied.add(index)
        with pool.absorb_failure(index), contextlib.closing(items):
            for item in itertools.chain([first_item], items):
                pool.raise_high_water_mark(next_height)
                next_height += 1
                yield item
        occupied.discard(index)
        if pool.queue[0] == index:
            pool.queue.rotate(-1)
