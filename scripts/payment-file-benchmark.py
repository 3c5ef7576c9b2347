#!/usr/bin/env python3
"""Times `vatrena pay-file` on a new devnet, with a credential that has `submit` and `read-own`.

Usage: scripts/payment-file-benchmark.py [--binary PATH] [--row-count N] [--run-count N]

Each run pays a new file and then repeats it. It checks every status and the payee's balance.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
import uuid
from collections.abc import Callable
from decimal import Decimal
from pathlib import Path

VALIDATOR_COUNT = 4
OPENING_BALANCE = Decimal(1_000_000)
AMOUNT = Decimal("0.01")


def format_message(name: str, row_count: int) -> str:
    transactions = "".join(
        f"""<CdtTrfTxInf>
<PmtId><EndToEndId>E2E-{index}</EndToEndId><TxId>{name}-{index}</TxId>
<UETR>{uuid.uuid4()}</UETR></PmtId>
<IntrBkSttlmAmt Ccy="EUR">{AMOUNT}</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr>
<Dbtr><Nm>Debtor {index}</Nm></Dbtr><DbtrAcct><Id><Othr><Id>alice</Id></Othr></Id></DbtrAcct>
<DbtrAgt><FinInstnId><BICFI>BANKAAAA</BICFI></FinInstnId></DbtrAgt>
<CdtrAgt><FinInstnId><BICFI>BANKBBBB</BICFI></FinInstnId></CdtrAgt>
<Cdtr><Nm>Creditor {index}</Nm></Cdtr><CdtrAcct><Id><Othr><Id>bob</Id></Othr></Id></CdtrAcct>
<RmtInf><Ustrd>Invoice {index}</Ustrd></RmtInf>
</CdtTrfTxInf>
"""
        for index in range(row_count)
    )
    return f"""<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
<GrpHdr><MsgId>{name}</MsgId><CreDtTm>{time.strftime("%FT%TZ", time.gmtime())}</CreDtTm>
<NbOfTxs>{row_count}</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
{transactions}</FIToFICstmrCdtTrf></Document>"""


def format_rows_with_ids(name: str, row_count: int) -> str:
    rows = (f"alice,bob,{AMOUNT},{name}-{index}\n" for index in range(row_count))
    return "payer,payee,amount,payment_id\n" + "".join(rows)


def format_rows_with_sequences(_name: str, row_count: int) -> str:
    first_sequence = time.time_ns() // 1_000 % 10**14
    rows = (f"alice,bob,{AMOUNT},{first_sequence + index}\n" for index in range(row_count))
    return "payer,payee,amount,sequence\n" + "".join(rows)


def format_batch(_name: str, row_count: int) -> str:
    rows = (f"alice,bob,{AMOUNT},Invoice {index}\n" for index in range(row_count))
    return "payer,payee,amount,remittance\n" + "".join(rows)


FORMATS: dict[str, Callable[[str, int], str]] = {
    "pacs008": format_message,
    "csv-ids": format_rows_with_ids,
    "csv-batch": format_batch,
    "csv-sequences": format_rows_with_sequences,
}


class Devnet:
    def __init__(self, binary: Path, directory: Path, base_port: int) -> None:
        self.binary, self.directory, self.base_port = binary, directory, base_port

    def start_validators(self) -> subprocess.Popen[str]:
        options = f"--validators {VALIDATOR_COUNT} --base-port {self.base_port}".split()
        command = [str(self.binary), "devnet", "--dir", str(self.directory), *options]
        process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        assert process.stdout is not None
        if not any(line.startswith("ready") for line in process.stdout):
            raise SystemExit("the devnet did not start")
        return process

    def run_command(self, arguments: str) -> str:
        command = [str(self.binary), *arguments.split()]
        return subprocess.check_output(command, cwd=self.directory, text=True)

    def require_credential(self) -> None:
        """Needs a restart of the validators."""
        for path in self.directory.glob("validator-*/node.toml"):
            # The devnet adds the setting again if it is missing.
            text = path.read_text().replace("anonymous_access = true", "anonymous_access = false")
            path.write_text(text)
        self.run_command("credential issue hub --scope submit,read-own --config client.toml")
        config = 'credential = "hub.pem"\nid_fields = ["uetr", "tx_id"]\n'
        (self.directory / "hub.toml").write_text(config)

    def time_run(self, options: str, row_count: int, repeated_count: int) -> str:
        start_s, start_cpu_s = time.monotonic(), sum(os.times()[2:4])
        output = self.run_command(f"pay-file input --report out --json --config hub.toml {options}")
        duration_s, cpu_s = time.monotonic() - start_s, sum(os.times()[2:4]) - start_cpu_s
        summary = json.loads(output)
        assert (summary["settled"], summary["repeated"]) == (row_count, repeated_count), summary
        return f"{duration_s:.2f} s ({cpu_s:.2f} s of CPU)"


def run_benchmark(devnet: Devnet, kinds: list[str], row_count: int) -> None:
    for index, kind in enumerate(kinds):
        name = f"RUN{index}"
        (devnet.directory / "input").write_text(FORMATS[kind](name, row_count))
        options = f"--batch-id {name}" if kind == "csv-batch" else ""
        first_run, rerun = (devnet.time_run(options, row_count, count) for count in (0, row_count))
        print(f"{kind}, {row_count} rows: {first_run}; rerun {rerun}", flush=True)
    output = devnet.run_command("balance bob --json --config client.toml")
    expected = OPENING_BALANCE + AMOUNT * row_count * len(kinds)
    assert Decimal(json.loads(output)["balance"]) == expected, output


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/vatrena"))
    parser.add_argument("--row-count", type=int, default=100_000)
    parser.add_argument("--run-count", type=int, default=3)
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument("--kinds", nargs="+", choices=FORMATS, default=list(FORMATS))
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        devnet = Devnet(arguments.binary.resolve(), Path(directory), arguments.base_port)
        with devnet.start_validators() as process:
            process.terminate()
            process.wait()
        devnet.require_credential()
        with devnet.start_validators() as process:
            try:
                run_benchmark(devnet, arguments.kinds * arguments.run_count, arguments.row_count)
            finally:
                process.terminate()
                process.wait()


if __name__ == "__main__":
    main()
