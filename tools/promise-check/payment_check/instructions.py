"""Payments as a bank hands them to the CLI, and the statuses that it gets back."""

import csv
import datetime
import enum
import json
import signal
import uuid
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

from .network import BICS, MEMBERS, Network, Result

_CSV_COLUMNS = ("payer", "payee", "amount", "remittance", "payment_id", "uetr", "sequence", "date")


class Status(enum.StrEnum):
    SETTLED = "ACSC"
    REJECTED = "RJCT"
    WITHHELD = "withheld"
    UNKNOWN = "unknown"
    REFUSED = "refused"
    """The command exited with 1 or 2, which states that it sent nothing."""


class Channel(enum.StrEnum):
    PACS008 = "pacs.008"
    CSV = "csv"
    PAY = "pay"
    PYTHON = "python"


@dataclass(frozen=True)
class Row:
    payer: str
    payee: str
    amount: str
    remittance: str = ""
    uetr: str = ""
    tx_id: str = ""
    instr_id: str = ""
    end_to_end_id: str = "NOTPROVIDED"
    date: datetime.date | None = None
    sequence: int | None = None
    currency: str = "EUR"


@dataclass(frozen=True)
class Instruction:
    """One file, or one call with a single row."""

    channel: Channel
    rows: tuple[Row, ...]
    options: tuple[str, ...] = ()
    message_id: str = "MESSAGE"
    creation_date: datetime.date | None = None
    title: str = ""
    id_heading: str = "payment_id"
    time_zone: str = "UTC"


@dataclass(frozen=True)
class Answer:
    status: Status
    reason: str = ""


def get_member(account: str) -> str:
    """Return the member of `account`, whose name ends with that member's letter."""
    return f"bank-{account[-1]}"


def send_instruction(
    network: Network,
    instruction: Instruction,
    client: str = MEMBERS[0],
    interruption: tuple[float, signal.Signals] | None = None,
) -> list[Answer]:
    """Run `pay` or `pay-file`, and return the answer for each row."""
    path = network.directory / "files" / uuid.uuid4().hex
    path.parent.mkdir(exist_ok=True)
    is_xml = instruction.channel is Channel.PACS008
    report_path = path.with_suffix(".report.xml" if is_xml else ".report.csv")
    if instruction.channel is Channel.PAY:
        arguments = _list_pay_arguments(*instruction.rows)
    else:
        path.write_text(format_message(instruction) if is_xml else _format_csv(instruction))
        arguments = ["pay-file", str(path), "--report", str(report_path)]
    result = network.run_command(
        *arguments,
        *instruction.options,
        client=client,
        interruption=interruption,
        time_zone=instruction.time_zone,
    )
    if result.returncode not in range(5) and interruption is None:
        raise RuntimeError(f"{result.args} exited with {result.returncode}: {result.stderr}")
    if result.returncode in (1, 2):
        return [Answer(Status.REFUSED, result.stderr.strip())] * len(instruction.rows)
    if instruction.channel is Channel.PAY:
        return [parse_json_answer(result)]
    if not report_path.exists():
        return [Answer(Status.UNKNOWN, result.stderr.strip())] * len(instruction.rows)
    return _read_pacs002(report_path) if is_xml else _read_csv_report(report_path)


def parse_json_answer(result: Result) -> Answer:
    """Return what `pay --json` or `lookup --json` has reported."""
    if not result.stdout.endswith("\n"):
        return Answer(Status.UNKNOWN, result.stderr.strip())
    return _convert_status(json.loads(result.stdout))


def format_message(instruction: Instruction) -> str:
    header = (
        f"<MsgId>{instruction.message_id}</MsgId>"
        f"<CreDtTm>{instruction.creation_date}T00:00:01Z</CreDtTm>"
        f"<NbOfTxs>{len(instruction.rows)}</NbOfTxs>" + _format_element("SttlmInf/SttlmMtd", "CLRG")
    )
    body = _format_element("GrpHdr", header) + "\n".join(map(_format_transaction, instruction.rows))
    namespace = "urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"
    return f'<Document xmlns="{namespace}">{_format_element("FIToFICstmrCdtTrf", body)}</Document>'


def _format_element(path: str, text: object) -> str:
    for name in reversed(path.split("/")):
        text = text and f"<{name}>{text}</{name}>"
    return str(text or "")


def _format_transaction(row: Row) -> str:
    ids = {
        "InstrId": row.instr_id,
        "EndToEndId": row.end_to_end_id,
        "TxId": row.tx_id,
        "UETR": row.uetr,
    }
    elements = [
        _format_element("PmtId", "".join(map(_format_element, ids, ids.values()))),
        f'<IntrBkSttlmAmt Ccy="{row.currency}">{row.amount}</IntrBkSttlmAmt>',
        _format_element("IntrBkSttlmDt", row.date),
        _format_element("ChrgBr", "SLEV"),
        _format_element("Dbtr/Nm", "Debtor"),
        _format_element("DbtrAcct/Id/Othr/Id", row.payer),
        _format_element("DbtrAgt/FinInstnId/BICFI", BICS[get_member(row.payer)]),
        _format_element("CdtrAgt/FinInstnId/BICFI", BICS[get_member(row.payee)]),
        _format_element("Cdtr/Nm", "Creditor"),
        _format_element("CdtrAcct/Id/Othr/Id", row.payee),
        _format_element("RmtInf/Ustrd", row.remittance),
    ]
    return _format_element("CdtTrfTxInf", "".join(elements))


def _format_csv(instruction: Instruction) -> str:
    headings = [instruction.id_heading if name == "payment_id" else name for name in _CSV_COLUMNS]
    table = [
        (r.payer, r.payee, r.amount, r.remittance, r.tx_id, r.uetr, r.sequence, r.date)
        for r in instruction.rows
    ]
    columns = [column for column in zip(headings, *table, strict=True) if any(column[1:])]
    lines = (";".join(str(cell or "") for cell in line) for line in zip(*columns, strict=True))
    return "\n".join(filter(None, [instruction.title, *lines])) + "\n"


def _list_pay_arguments(row: Row) -> list[str]:
    options = {
        "from": row.payer,
        "to": row.payee,
        "amount": row.amount,
        "remittance": row.remittance,
        "uetr": row.uetr,
        "reference": row.tx_id,
        "sequence": row.sequence,
        "business-date": row.date,
    }
    return ["pay", "--json", *(f"--{name}={value}" for name, value in options.items() if value)]


def _convert_status(fields: dict[str, str]) -> Answer:
    reason = fields.get("reason") or ""
    statuses = {
        "settled": Status.SETTLED,
        "rejected": Status.REJECTED,
        "duplicate": Status.REJECTED,
        "unknown": Status.UNKNOWN,
        "not_sent": Status.UNKNOWN,
        "reserved": Status.UNKNOWN,
    }
    is_withheld = reason.startswith("withheld")
    return Answer(Status.WITHHELD if is_withheld else statuses[fields["status"]], reason)


def _read_csv_report(path: Path) -> list[Answer]:
    with path.open(encoding="utf-8-sig", newline="") as file:
        return list(map(_convert_status, csv.DictReader(file)))


def _read_pacs002(path: Path) -> list[Answer]:
    answers = []
    for element in ElementTree.parse(path).iterfind(".//{*}TxInfAndSts"):
        text, code = element.findtext("{*}TxSts", ""), element.findtext(".//{*}Rsn/{*}Cd", "")
        pending_status = Status.WITHHELD if code == "AM05" else Status.UNKNOWN
        details = "".join(item.text or "" for item in element.iterfind(".//{*}AddtlInf"))
        status = pending_status if text == "PDNG" else Status(text)
        answers.append(Answer(status, f"{code} {details}".strip()))
    return answers
