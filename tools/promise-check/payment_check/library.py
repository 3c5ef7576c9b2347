"""Pays through the Python library, in a process that has the network's clock."""

import datetime
import json
import select
import sys
import uuid
from dataclasses import asdict
from pathlib import Path
from unittest import mock

import vatrena

from .instructions import Answer, Instruction, Status, get_member
from .network import MEMBERS, Network


def send_with_library(network: Network, instruction: Instruction, client: str) -> Answer:
    [row] = instruction.rows
    options = dict(option.removeprefix("--").split("=") for option in instruction.options)
    request = json.dumps(asdict(row) | options, default=str)
    result = network.run_command("-m", __name__, client, request, program=sys.executable)
    if result.returncode != 0:
        raise RuntimeError(f"{result.args} exited with {result.returncode}: {result.stderr}")
    status, reason = json.loads(result.stdout)
    return Answer(Status(status), reason)


def _send_payment(directory: Path, request: dict[str, str]) -> vatrena.Settlement:
    date, deadline = request["date"], request.get("deadline")
    with vatrena.Client(
        directory / "genesis.toml",
        credential=directory / "client.pem",
        timeout_s=float(request["timeout"]),
    ) as client:
        return client.send_payment(
            vatrena.SecretKey.load_file(directory / "keys" / f"{request['payer']}.key"),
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
    return Status.SETTLED if settlement.is_settled else Status.REJECTED, settlement.outcome.name


if __name__ == "__main__":
    # libfaketime shifts the monotonic deadline of `time.sleep`, which then fails with EINVAL.
    with mock.patch("time.sleep", lambda duration_s: select.select([], [], [], duration_s)):
        print(json.dumps(_get_status(Path(sys.argv[1]), json.loads(sys.argv[2]))))
