"""The ISO 20022 messages that a bank's payment hub writes and reads."""

import datetime
import enum
import uuid
from dataclasses import dataclass
from decimal import Decimal
from xml.etree import ElementTree
from xml.sax.saxutils import escape

from .network import BICS

CUSTOMER_MARKER = "Quirinus"
"""A part of every customer's name and of every free text. No third bank may see it."""
CUSTOMER_IBANS = ("DE89370400440532013000", "FR1420041010050500013M02606")
OTHER_IBAN = "GB33BUKB20201555555555"

_NAMESPACE_PREFIX = "urn:iso:std:iso:20022:tech:xsd:"


class MessageType(enum.StrEnum):
    PAYMENT = "pacs.008"
    STATUS = "pacs.002"
    RETURN = "pacs.004"
    STATUS_REQUEST = "pacs.028"
    RECALL = "camt.056"
    RECALL_REFUSAL = "camt.029"


_ROOTS = {
    MessageType.PAYMENT: ("001.08", "FIToFICstmrCdtTrf"),
    MessageType.STATUS: ("001.10", "FIToFIPmtStsRpt"),
    MessageType.RETURN: ("001.09", "PmtRtr"),
    MessageType.STATUS_REQUEST: ("001.03", "FIToFIPmtStsReq"),
    MessageType.RECALL: ("001.08", "FIToFIPmtCxlReq"),
    MessageType.RECALL_REFUSAL: ("001.09", "RsltnOfInvstgtn"),
}


@dataclass(frozen=True)
class Transfer:
    """A customer's payment between two member banks."""

    debtor_bank: str
    creditor_bank: str
    tx_id: str
    amount: Decimal
    date: datetime.date
    uetr: str = ""
    is_instant: bool = False
    acceptance_time: datetime.datetime | None = None
    creditor_iban: str = CUSTOMER_IBANS[1]


@dataclass(frozen=True)
class Item:
    """One transaction of a message that a gateway has written."""

    type: MessageType
    leaves: tuple[tuple[str, str], ...]
    """The path and the text of each element without children, and of each attribute."""

    def find_text(self, *suffixes: str) -> str:
        return next((text for path, text in self.leaves if path.endswith(suffixes)), "")

    def get_payment_key(self) -> tuple[str, str]:
        """Return the debtor's bank and the `TxId` of the payment that the item is about."""
        bic = self.find_text("/DbtrAgt/FinInstnId/BICFI")
        bank = next((name for name in BICS if bic.startswith(BICS[name])), "")
        return bank, self.find_text("/PmtId/TxId", "/OrgnlTxId")

    def get_status(self) -> str:
        return self.find_text("/TxSts")

    def get_reason(self) -> str:
        return self.find_text("/Rsn/Cd")


def list_leaves(element: ElementTree.Element, path: str = "") -> list[tuple[str, str]]:
    leaves = [(f"{path}@{name}", text) for name, text in element.attrib.items()]
    for child in element:
        leaves += list_leaves(child, f"{path}/{child.tag.rpartition('}')[2]}")
    return leaves if len(element) else [*leaves, (path, element.text or "")]


def find_schema_name(xml: str) -> str:
    """Return a name such as `pacs.008.001.08`."""
    return ElementTree.fromstring(xml).tag.removeprefix("{" + _NAMESPACE_PREFIX).partition("}")[0]


def find_message_id(xml: str) -> str:
    root = ElementTree.fromstring(xml)
    return root.findtext(".//{*}MsgId") or root.findtext(".//{*}Assgnmt/{*}Id") or ""


def parse_items(xml: str) -> list[Item]:
    root = ElementTree.fromstring(xml)
    message_type = MessageType(root.tag.removeprefix("{" + _NAMESPACE_PREFIX)[:8])
    return [
        # Release 0.7.0 wrote another `OrgnlMsgId`, and one hub reads both releases.
        Item(
            message_type,
            tuple(leaf for leaf in list_leaves(element) if "OrgnlMsgId" not in leaf[0]),
        )
        for name in ("CdtTrfTxInf", "TxInfAndSts", "TxInf")
        for element in root.iterfind(f".//{{*}}{name}")
    ]


def format_element(path: str, *contents: object) -> str:
    """Return the nested elements of `path` around `contents`, or nothing if those are empty."""
    text = "".join(str(content) for content in contents if content)
    for name in reversed(path.split("/")):
        text = text and f"<{name}>{text}</{name}>"
    return text


def format_payment(*transfers: Transfer) -> str:
    header = _format_group_header(_format_settlement(len(transfers)))
    return _format_document(MessageType.PAYMENT, header, *map(_format_transfer, transfers))


def format_answer(transfer: Transfer, reason: str = "") -> str:
    """Return an acceptance, or with a `reason` a rejection."""
    transaction = format_element(
        "TxInfAndSts",
        _format_original_ids(transfer),
        format_element("TxSts", "RJCT" if reason else "ACCP"),
        format_element("StsRsnInf/Rsn/Cd", reason),
        _format_original_reference(transfer),
    )
    return _format_document(MessageType.STATUS, _format_group_header(), transaction)


def format_status_request(
    transfer: Transfer, message_name: str = "", *, is_complete: bool = False
) -> str:
    """With a `message_name` such as `pacs.004.001.09`, ask about that message under these ids."""
    group = format_element("OrgnlMsgId", "UNKNOWN"), format_element("OrgnlMsgNmId", message_name)
    contents = (
        message_name and format_element("OrgnlGrpInf", *group),
        _format_original_ids(transfer),
        _format_original_reference(transfer, is_complete=is_complete),
    )
    transaction = format_element("TxInf", *contents)
    return _format_document(MessageType.STATUS_REQUEST, _format_group_header(), transaction)


def format_return(transfer: Transfer, return_id: str, amount: Decimal, reason: str) -> str:
    transaction = format_element(
        "TxInf",
        format_element("RtrId", return_id),
        _format_original_ids(transfer),
        _format_amount("OrgnlIntrBkSttlmAmt", transfer.amount),
        _format_amount("RtrdIntrBkSttlmAmt", amount),
        format_element("IntrBkSttlmDt", transfer.date),
        _format_reason("RtrRsnInf", reason),
        _format_original_reference(transfer),
    )
    header = _format_group_header(_format_settlement(1))
    return _format_document(MessageType.RETURN, header, transaction)


def format_recall(transfer: Transfer, recall_id: str) -> str:
    transaction = format_element(
        "Undrlyg/TxInf",
        format_element("CxlId", recall_id),
        _format_original_ids(transfer),
        _format_amount("OrgnlIntrBkSttlmAmt", transfer.amount),
        format_element("OrgnlIntrBkSttlmDt", transfer.date),
        _format_reason("CxlRsnInf", "DUPL"),
        _format_original_reference(transfer),
    )
    assignment = _format_assignment(transfer.debtor_bank, transfer.creditor_bank)
    return _format_document(MessageType.RECALL, assignment, transaction)


def format_recall_refusal(transfer: Transfer, refusal_id: str) -> str:
    transaction = format_element(
        "CxlDtls/TxInfAndSts",
        format_element("CxlStsId", refusal_id),
        _format_original_ids(transfer),
        format_element("TxCxlSts", "RJCR"),
        _format_reason("CxlStsRsnInf", "CUST"),
        _format_original_reference(transfer),
    )
    assignment = _format_assignment(transfer.creditor_bank, transfer.debtor_bank)
    status = format_element("Sts/Conf", "RJCR")
    return _format_document(MessageType.RECALL_REFUSAL, assignment, status, transaction)


def _format_document(message_type: MessageType, *contents: str) -> str:
    version, root = _ROOTS[message_type]
    namespace = f"{_NAMESPACE_PREFIX}{message_type}.{version}"
    return f'<Document xmlns="{namespace}">{format_element(root, *contents)}</Document>'


def _format_time(name: str, time: datetime.datetime | None) -> str:
    return format_element(name, time and time.isoformat(timespec="milliseconds"))


def _format_creation_time() -> str:
    return _format_time("CreDtTm", datetime.datetime.now(datetime.UTC))


def _format_group_header(*contents: str) -> str:
    message_id = format_element("MsgId", uuid.uuid4().hex)
    return format_element("GrpHdr", message_id, _format_creation_time(), *contents)


def _format_settlement(count: int) -> str:
    return format_element("NbOfTxs", count) + format_element("SttlmInf/SttlmMtd", "CLRG")


def _format_assignment(sender: str, receiver: str) -> str:
    agents = _format_agent("Assgnr/Agt", sender), _format_agent("Assgne/Agt", receiver)
    assignment_id = format_element("Id", uuid.uuid4().hex)
    return format_element("Assgnmt", assignment_id, *agents, _format_creation_time())


def _format_agent(path: str, bank: str) -> str:
    return format_element(f"{path}/FinInstnId/BICFI", BICS[bank])


def _format_agents(transfer: Transfer) -> str:
    debtor_agent = _format_agent("DbtrAgt", transfer.debtor_bank)
    return debtor_agent + _format_agent("CdtrAgt", transfer.creditor_bank)


def _format_amount(name: str, amount: Decimal) -> str:
    return f'<{name} Ccy="EUR">{amount}</{name}>'


def _format_reason(name: str, code: str) -> str:
    text = format_element("AddtlInf", f"Requested by {CUSTOMER_MARKER}")
    return format_element(name, format_element("Rsn/Cd", code), text)


def _format_ids(transfer: Transfer, prefix: str) -> str:
    texts = f"{CUSTOMER_MARKER}-{transfer.amount}", escape(transfer.tx_id), transfer.uetr
    names = (prefix + name for name in ("EndToEndId", "TxId", "UETR"))
    return "".join(map(format_element, names, texts))


def _format_original_ids(transfer: Transfer) -> str:
    return _format_ids(transfer, "Orgnl")


def _format_original_reference(transfer: Transfer, *, is_complete: bool = False) -> str:
    """A complete one also tells apart two payments with equal ids, date and `EndToEndId`."""
    return format_element(
        "OrgnlTxRef",
        _format_amount("IntrBkSttlmAmt", transfer.amount) * is_complete,
        format_element("IntrBkSttlmDt", transfer.date),
        format_element("DbtrAcct/Id/IBAN", CUSTOMER_IBANS[0] * is_complete),
        _format_agents(transfer),
        format_element("CdtrAcct/Id/IBAN", transfer.creditor_iban * is_complete),
    )


def _format_transfer(transfer: Transfer) -> str:
    address = [format_element("AdrLine", line) for line in ("Große Straße 1", "50667 Köln")]
    return format_element(
        "CdtTrfTxInf",
        format_element("PmtId", _format_ids(transfer, "")),
        format_element("PmtTpInf/LclInstrm/Cd", "INST" * transfer.is_instant),
        _format_amount("IntrBkSttlmAmt", transfer.amount),
        format_element("IntrBkSttlmDt", transfer.date),
        _format_time("AccptncDtTm", transfer.acceptance_time),
        format_element("ChrgBr", "SLEV"),
        format_element(
            "Dbtr",
            format_element("Nm", escape(f"{CUSTOMER_MARKER} & <Söhne>")),
            format_element("PstlAdr", *address),
        ),
        format_element("DbtrAcct/Id/IBAN", CUSTOMER_IBANS[0]),
        _format_agents(transfer),
        format_element("Cdtr/Nm", f"Zoë {CUSTOMER_MARKER}"),
        format_element("CdtrAcct/Id/IBAN", transfer.creditor_iban),
        format_element("Purp/Cd", "SUPP"),
        format_element("RmtInf/Ustrd", f"Invoice of {CUSTOMER_MARKER}"),
    )
