"""`vatrena pay-file` with thousands of payers, which this client opens."""

import os
import shutil
import subprocess
import time
from pathlib import Path

from conftest import run_devnet

from vatrena import Client, Issue, OpenAccount, SecretKey

_SUBMISSION_SIZE = 500
_QUORUM_TIMEOUT_S = 100


def run_command(binary: str, directory: Path, arguments: str) -> str:
    """Return the output of a successful command. Retry while a validator is catching up."""
    deadline_s = time.monotonic() + _QUORUM_TIMEOUT_S
    command = [binary, *arguments.split()]
    while True:
        result = subprocess.run(command, cwd=directory, capture_output=True, text=True, check=False)
        if "leaves no live quorum" not in result.stderr or time.monotonic() > deadline_s:
            assert result.returncode == 0, result.stderr
            return result.stdout


def open_payers(directory: Path, payer_count: int) -> list[str]:
    """Open and fund `payer_count` accounts at member-2, each with a copy of the key of alice."""
    names = [f"payer-{index}" for index in range(payer_count)]
    public_key = SecretKey.load_file(directory / "keys/alice.key").public_key
    operations: dict[str, list[OpenAccount | Issue]] = {
        "member-2": [OpenAccount(name, "EUR", public_key) for name in names],
        "issuer-eur": [Issue(name, 1000) for name in names],
    }
    with Client(directory / "genesis.toml") as client:
        for signer, signer_operations in operations.items():
            key = SecretKey.load_file(directory / f"keys/{signer}.key")
            transactions = [
                client.sign_operation(key, signer, sequence, operation)
                for sequence, operation in enumerate(signer_operations, 1)
            ]
            for start in range(0, payer_count, _SUBMISSION_SIZE):
                results = client.submit_transactions(transactions[start : start + _SUBMISSION_SIZE])
                assert all(result.is_settled for result in results)
    for name in names:
        shutil.copy(directory / "keys/alice.key", directory / f"keys/{name}.key")
    return names


def test_a_file_with_many_customers_of_a_suspended_member_is_paid(
    binary: str, tmp_path: Path
) -> None:
    with run_devnet(binary, tmp_path, 4):
        names = open_payers(tmp_path, 1000)
        for arguments in (
            "credential issue reader --member member-0 --scope submit,read-own",
            "change propose --output change.toml --suspend member-2",
            *(
                f"change approve change.toml --member member-{index} --output {index}.approval"
                for index in (0, 1, 3)
            ),
            "change submit --timeout 100 change.toml 0.approval 1.approval 3.approval",
        ):
            run_command(binary, tmp_path, f"{arguments} --config client.toml")
    for path in tmp_path.glob("validator-*/node.toml"):
        text = path.read_text()
        path.write_text(text.replace("anonymous_access = true", "anonymous_access = false"))
    (tmp_path / "keys/member-2.key").unlink()
    (tmp_path / "reader.toml").write_text("credential = 'reader.pem'\n")
    rows = "".join(f"{name},bob,1.00,INV-{index}\n" for index, name in enumerate(names))
    (tmp_path / "rows.csv").write_text(f"payer,payee,amount,payment_id\n{rows}")
    with run_devnet(binary, tmp_path, 4):
        run_command(binary, tmp_path, "pay-file rows.csv --batch-id january --config reader.toml")


def test_ignored_headings_need_no_memory_for_each_payer(binary: str, devnet: Path) -> None:
    names = open_payers(devnet, 3000)

    def measure_peak_rss_mib(batch_id: str, headings: list[str]) -> int:
        rows = "".join(f"{name},bob,1.00,{batch_id}-{name}{',x' * 8}\n" for name in names)
        header = f"Monthly payments\npayer,payee,amount,payment_id,{','.join(headings)}\n"
        (devnet / "rows.csv").write_text(header + rows)
        command = [binary, "pay-file", "rows.csv", "--config=client.toml", f"--batch-id={batch_id}"]
        command += [f"--ignore-column={heading}" for heading in headings]
        with subprocess.Popen(command, cwd=devnet) as process:
            _, status, usage = os.wait4(process.pid, 0)
        assert status == 0
        return usage.ru_maxrss >> 10

    baseline_mib = measure_peak_rss_mib("first", [f"Field {index}" for index in range(8)])
    notes = [
        "Team",
        "Office",
        "Group",
        "Period",
        "Contractor",
        "Source",
        "Created by",
        "Approved by",
    ]
    assert measure_peak_rss_mib("second", notes) < baseline_mib + 64
