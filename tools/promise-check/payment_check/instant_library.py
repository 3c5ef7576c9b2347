"""Runs the commands of the instant campaign with the Python library, and prints the CLI's JSON."""

import argparse
import json
import sys
from pathlib import Path

import vatrena

from .library import load_key, open_client, patch_sleep
from .network import MEMBERS

_STATUSES = {vatrena.Outcome.SETTLED: "settled", vatrena.Outcome.RESERVED: "pending"}


def _parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser()
    parser.add_argument("directory", type=Path)
    parser.add_argument("words", nargs="+")
    parser.add_argument("--from", "--member", dest="payer")
    for name in ("reference", "to", "amount", "id", "reason", "timeout"):
        parser.add_argument(f"--{name}")
    for name in ("no-wait", "json"):
        parser.add_argument(f"--{name}", action="store_true")
    return parser.parse_args()


def _run_command(
    client: vatrena.Client, arguments: argparse.Namespace
) -> vatrena.Settlement | vatrena.SettlementReceipt | None:
    command, member = arguments.words[-1], arguments.payer.removesuffix(".EUR")
    [key_path] = arguments.directory.glob("keys/*.EUR.key")
    key = load_key(key_path)
    if command == "reserve":
        return client.reserve_payment(
            key,
            payer=arguments.payer,
            payee=arguments.to,
            amount=arguments.amount,
            currency="EUR",
            details=vatrena.PaymentDetails(MEMBERS.index(member), reference=arguments.reference),
            wait=not arguments.no_wait,
        )
    receipt = client.find_payment(member, arguments.reference)
    if receipt is None or command == "lookup":
        return receipt
    if command in ("recall", "return"):
        options = {"reference": arguments.id, "reason": arguments.reason}
        if command == "recall":
            return client.recall_payment(key, receipt, **options)
        return client.return_payment(key, receipt, amount=arguments.amount, **options)
    if receipt.proof.outcome is not vatrena.Outcome.RESERVED:
        return receipt
    if command == "accept":
        return client.accept_payment(key, receipt.transaction)
    return client.reject_payment(key, receipt.transaction, arguments.reason)


def _format_result(result: vatrena.Settlement | vatrena.SettlementReceipt | None) -> str:
    if result is None:
        return json.dumps({"status": "unknown"})
    receipt = result.receipt if isinstance(result, vatrena.Settlement) else result
    outcome = result.outcome if isinstance(result, vatrena.Settlement) else receipt.proof.outcome
    fields = {
        "status": _STATUSES.get(outcome, "rejected"),
        "reason": "" if outcome is vatrena.Outcome.SETTLED else outcome.name.lower(),
        "reason_code": getattr(receipt.transaction.body.operation, "reason", receipt.proof.reason),
    }
    return json.dumps(fields)


if __name__ == "__main__":
    parsed_arguments = _parse_arguments()
    try:
        with (
            patch_sleep(),
            open_client(parsed_arguments.directory, float(parsed_arguments.timeout)) as library,
        ):
            print(_format_result(_run_command(library, parsed_arguments)))
    except vatrena.VatrenaError as error:
        print(repr(error), file=sys.stderr)
