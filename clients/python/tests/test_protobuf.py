"""The generated protobuf module matches the published .proto file."""

import subprocess
import sys
from pathlib import Path

from conftest import REPOSITORY

import vatrena


def test_generated_module_is_current(tmp_path: Path) -> None:
    def create_arguments(output_directory: Path | str) -> list[str]:
        outputs = [f"--python_out={output_directory}", f"--pyi_out={output_directory}"]
        return [
            "-m",
            "grpc_tools.protoc",
            "-Icrates/proto/proto",
            *outputs,
            "vatrena/v1/ledger.proto",
        ]

    subprocess.run([sys.executable, *create_arguments(tmp_path)], cwd=REPOSITORY, check=True)
    advice = "regenerate it with: python " + " ".join(create_arguments("clients/python/src"))
    for name in ("ledger_pb2.py", "ledger_pb2.pyi"):
        committed = Path(vatrena.__file__).parent / "v1" / name
        assert committed.read_text() == (tmp_path / "vatrena/v1" / name).read_text(), advice
