"""The client verifies the instant payments, returns and blocks that the command line makes."""

import subprocess
from pathlib import Path

from vatrena import Client, Outcome, Reserve, Return


def test_client_reads_every_state_of_an_instant_payment(binary: str, devnet: Path) -> None:
    def run_payment(arguments: str, expected_exit_code: int = 0) -> None:
        command = [binary, "payment", *arguments.split(), "--from=alice"]
        result = subprocess.run(command, cwd=devnet, capture_output=True, text=True, check=False)
        assert result.returncode == expected_exit_code, result

    def find_state(reference: str) -> tuple[Outcome, str | None]:
        receipt = client.find_payment("member-0", reference)
        assert receipt
        return receipt.proof.outcome, receipt.proof.reason

    with Client(devnet / "genesis.toml") as client:
        run_payment("reserve --to=bob --amount=5 --reference=A --no-wait", 4)
        assert client.get_account("alice").reserved_amount == 500
        assert find_state("A") == (Outcome.RESERVED, None)
        run_payment("accept --reference=A")
        run_payment("return --reference=A --id=A --reason=DUPL --amount=2")
        run_payment("reserve --to=bob --amount=7 --reference=B --no-wait", 4)
        run_payment("reject --reference=B --reason=AC04")
        assert find_state("A") == (Outcome.SETTLED, None)
        assert find_state("B") == (Outcome.DECLINED, "AC04")

        entries, movements = [], []
        for page in client.read_feed(account="alice"):
            entries += page.entries
            movements += [
                (type(operation), operation.amount)
                for _, operation in page.iterate_settled_payments()
            ]
            if page.is_at_head:
                break
        assert movements == [(Reserve, 500), (Return, 200)]
        assert entries[-1].build_receipt(client.genesis).proof.reason == "AC04"

        outcomes = []
        for block in client.follow_log():
            outcomes += [resolution.outcome for resolution in block.resolutions]
            if block.height == entries[-1].position.height:
                break
        assert outcomes == [Outcome.SETTLED, Outcome.DECLINED]
