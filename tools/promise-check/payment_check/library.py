"""Pays through the Python library, in a process that has the network's clock."""

import contextlib
import datetime
import functools
import json
import select
import sys
import tomllib
import uuid
from dataclasses import asdict
from pathlib import Path
from unittest import mock

import vatrena

from .instructions import Answer, Instruction, Status, get_member
from .network import MEMBERS, Network, Result

_LOOKUP_STATUSES = {"SETTLED": "settled", "RESERVED": "reserved"}
"""By the name of the outcome. Every other one is a rejection."""


def send_with_library(network: Network, instruction: Instruction, client: str) -> Answer:
    [row] = instruction.rows
    options = dict(option.removeprefix("--").split("=") for option in instruction.options)
    request = json.dumps(asdict(row) | options, default=str)
    result = network.run_command("-m", __name__, client, request, program=sys.executable)
    if result.returncode != 0:
        raise RuntimeError(f"{result.args} exited with {result.returncode}: {result.stderr}")
    status, reason = json.loads(result.stdout)
    return Answer(Status(status), reason)


def look_up_with_library(network: Network, member: str, payment_id: str, client: str) -> Result:
    """Return the result of `find_payment` in the format of `vatrena lookup --json`."""
    request = json.dumps({"member": member, "payment_id": payment_id, "timeout": 3})
    result = network.run_command("-m", __name__, client, request, program=sys.executable)
    if result.returncode != 0:
        raise RuntimeError(f"{result.args} exited with {result.returncode}: {result.stderr}")
    return result


def patch_sleep() -> contextlib.AbstractContextManager[object]:
    """libfaketime shifts the monotonic deadline of `time.sleep`, which then fails with EINVAL."""
    return mock.patch("time.sleep", lambda duration_s: select.select([], [], [], duration_s))


def load_key(path: Path) -> vatrena.SigningKey:
    if not (path.parent / "token.toml").exists():
        return vatrena.SecretKey.load_file(path)
    from vatrena.token import TokenKey  # Only a token needs the extra `vatrena[pkcs11]`.

    return TokenKey.load_file(path)


def open_client(directory: Path, timeout_s: float) -> vatrena.Client:
    settings = tomllib.loads((directory / "client.toml").read_text())
    create_client = functools.partial(
        vatrena.Client,
        credential=directory / "client.pem",
        timeout_s=timeout_s,
        preferred_validator=settings.get("preferred_validator"),
    )
    client = create_client(directory / "genesis.toml")
    if "preferred_validator" not in settings:
        return client
    # A client that learns of a change moves on to another validator, and would see no lie.
    with client, contextlib.suppress(vatrena.UnavailableError):
        client.get_directory()
    return create_client(client.genesis)


def _print_lookup(directory: Path, request: dict[str, str]) -> None:
    try:
        with open_client(directory, float(request["timeout"])) as client:
            receipt = client.find_payment(request["member"], request["payment_id"])
    except vatrena.WithheldError:
        print(json.dumps({"status": "unknown", "reason": "withheld"}))
    except vatrena.VatrenaError as error:
        print(repr(error), file=sys.stderr)
    else:
        outcome = receipt.proof.outcome if receipt else None
        status = (
            _LOOKUP_STATUSES.get(outcome.name, "rejected") if outcome is not None else "unknown"
        )
        transaction_id = receipt and receipt.transaction.id.hex()
        print(json.dumps({"status": status, "reason": repr(outcome), "id": transaction_id}))


def _send_payment(directory: Path, request: dict[str, str]) -> vatrena.Settlement:
    date, deadline = request["date"], request.get("deadline")
    with open_client(directory, float(request["timeout"])) as client:
        return client.send_payment(
            load_key(directory / "keys" / f"{request['payer']}.key"),
            payer=request["payer"],
            payee=request["payee"],
            amount=request["amount"],
            currency=request["currency"],
            remittance=request["remittance"],
            details=vatrena.PaymentDetails(
                MEMBERS.index(get_member(request["payer"])),
                uetr=uuid.UUID(request["uetr"]) if request["uetr"] else None,
                reference=request["tx_id"] or None,
                instruction_id=request["instr_id"] or None,
            ),
            business_date=datetime.date.fromisoformat(date) if date else None,
            deadline=datetime.datetime.fromisoformat(deadline) if deadline else None,
        )


def _get_status(directory: Path, request: dict[str, str]) -> tuple[Status, str]:
    try:
        settlement = _send_payment(directory, request)
    except vatrena.WithheldError as error:
        return Status.WITHHELD, repr(error)
    except vatrena.ExpiredError as error:
        return Status.REJECTED, repr(error)
    except vatrena.OutcomeUnknownError as error:
        return Status.UNKNOWN, repr(error)
    except vatrena.VatrenaError as error:
        return Status.REFUSED, repr(error)
    statuses = {"SETTLED": Status.SETTLED, "RESERVED": Status.UNKNOWN}
    return statuses.get(settlement.outcome.name, Status.REJECTED), settlement.outcome.name


if __name__ == "__main__":
    with patch_sleep():
        parsed_arguments = Path(sys.argv[1]), json.loads(sys.argv[2])
        if "payment_id" in parsed_arguments[1]:
            _print_lookup(*parsed_arguments)
        else:
            print(json.dumps(_get_status(*parsed_arguments)))
