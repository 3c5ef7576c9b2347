"""The rule for payment ids of docs/ledger.md."""

import collections
from dataclasses import dataclass

from .transaction import CanonicalId, Details

DAY_MS = 86_400_000
_NEVER_EXPIRES = 0xFFFF


@dataclass(frozen=True, slots=True)
class IdWindow:
    """The dates that one block accepts, in days since 1970."""

    today: int = 0
    horizon: int = 0
    retention_days: int | None = None

    def advance_to(self, timestamp_ms: int, retention_days: int | None) -> "IdWindow":
        today = timestamp_ms // DAY_MS
        oldest_date = 0 if retention_days is None else today - retention_days
        return IdWindow(today, max(self.horizon, oldest_date), retention_days)

    def accepts_date(self, business_date: int | None) -> bool:
        if business_date is None:
            return self.retention_days is None
        return self.horizon <= business_date <= self.today + 1

    def compute_claim_date(self, business_date: int | None) -> int:
        return _NEVER_EXPIRES if business_date is None else max(business_date, self.today)


class IdClaims:
    def __init__(self) -> None:
        self._dates: dict[CanonicalId, int] = collections.defaultdict(lambda: -1)

    def renew_claims(self, window: IdWindow) -> None:
        """Date each claim that is in force under `window` no earlier than `window.today`."""
        self._dates |= {
            item: max(date, window.today)
            for item, date in self._dates.items()
            if date >= window.horizon
        }

    def has_all_ids(self, details: Details, window: IdWindow) -> bool:
        ids = details.get_canonical_ids().values()
        return all(self._dates[item] >= window.horizon for item in ids)

    def claim_ids(self, details: Details, window: IdWindow) -> int:
        """Claim every id of `details`, and return the mask of those that were used."""
        ids = details.get_canonical_ids()
        mask = sum(bit for bit, item in ids.items() if self._dates[item] >= window.horizon)
        claim_date = window.compute_claim_date(details.business_date)
        self._dates |= {item: max(self._dates[item], claim_date) for item in ids.values()}
        return mask
