"""Loads a key, pays, and follows the payee's feed until it has the payment.

vatrena devnet --dir devnet    # in another terminal
python clients/python/examples/pay_and_follow.py devnet INVOICE-1
"""

import sys
from pathlib import Path

from vatrena import Client, FeedCursor, PaymentDetails, SecretKey


def pay_and_follow(directory: Path, reference: str) -> FeedCursor:
    """Return the cursor from which a later run would resume."""
    key = SecretKey.load_file(directory / "keys/alice.key")
    # Outside a devnet, also pass credential="FILE.pem".
    with Client(directory / "genesis.toml") as client:
        # The reference takes effect once, so running this again with it moves no more money.
        details = PaymentDetails(client.genesis.get_validator_index("member-0"), None, reference)
        settlement = client.send_payment(
            key, payer="alice", payee="bob", amount="12.50", currency="EUR", details=details
        )
        if not settlement.is_settled:
            sys.exit(f"rejected: {settlement.outcome.name}")

        # A real reader starts at the cursor that it stored with the last page that it booked.
        pages = client.read_feed(account="bob", cursor=FeedCursor(settlement.height), follow=True)
        while True:
            for entry, payment in next(pages).iterate_settled_payments():
                print(f"{entry.transaction.body.payer}: {payment}")
                if entry.transaction.id == settlement.receipt.transaction.id:
                    return entry.next_cursor


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit("usage: pay_and_follow.py DEVNET_DIRECTORY REFERENCE")
    print("the feed continues at", pay_and_follow(Path(sys.argv[1]), sys.argv[2]))
